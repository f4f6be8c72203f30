#pragma once

// For the tests of mounts that have no change log: a checker, and work for users to do.

#include <ranges>

#include "backup/fixture.h"
#include "backup/run/stand_ins.h"

namespace sheaf {

using Ids = Trust::Ids;
using Path = std::vector<Bytes>;

// A file's name, with the directories that lead to it.
struct Link {
  Path path;
  std::vector<ObjectId> directories;
  ObjectId id;
  Place place() const { return {directories.back(), path.back()}; }
  auto operator<=>(const Link&) const = default;
};

inline std::set<Link> linksOf(const MemoryFilesystem& filesystem) {
  std::set<Link> links;
  for (std::vector<Link> open{{.id = kRoot}}; !open.empty();) {
    const Link link = std::move(open.back());
    open.pop_back();
    const MemoryFilesystem::Object& object = *filesystem.find(link.id);
    if (object.attributes.type != FileType::kDirectory) links.insert(link);
    for (const auto& [name, id] : object.children) {
      Link& child = open.emplace_back(link.path, link.directories, id);
      child.path.push_back(name);
      child.directories.push_back(link.id);
    }
  }
  return links;
}

// Follows one run, and checks its snapshot against what the rules promise.
class Watch {
 public:
  Watch(MemorySite& site, Ids ids) : site_(site), ids_(ids), before_(site.filesystem.objects()) {
    site.make_source = [ids](MemoryFilesystem& filesystem) { return makeMountedSource(filesystem, ids); };
    whole_run_ = stayed_[1] = linksOf(site.filesystem);
    for (const Link& link : whole_run_) always_inside_.insert(link.place());
    for (const Link& link : whole_run_) always_named_.insert({link.path, link.directories});
    site.before_stage = [this](const Stage& stage) {
      pass_ = decode<BackupState>(stage.state).relist.pass;
      if (!stayed_.contains(pass_)) stayed_[pass_] = linksOf(site_.filesystem);
    };
    changed();
  }

  // After every change.
  void changed() {
    const std::set<Link> now = linksOf(site_.filesystem);
    std::set<Place> inside;
    for (const Link& link : now) inside.insert(link.place());
    std::erase_if(always_inside_, [&](const Place& place) { return !inside.contains(place); });
    if (ids_ == Ids::kByPath && (states_.empty() || states_.back() != now)) states_.push_back(now);
    for (auto* links : {&whole_run_, &stayed_[pass_]})
      std::erase_if(*links, [&](auto& link) { return !now.contains(link); });
    std::erase_if(always_named_, [&](const Link& name) {
      const auto next = now.lower_bound(name);
      return next == now.end() || next->path != name.path || next->directories != name.directories;
    });
    for (const auto& [id, object] : site_.filesystem.objects()) {
      most_links_[id] = std::max(most_links_[id], object.places.size());
    }
  }

  MemorySite::Night backUp() {
    MemorySite::Night night = site_.backUp();
    site_.filesystem.before_call = [](std::string_view) {};
    site_.before_stage = [](const Stage&) {};
    const SnapshotRows rows(site_.repository, night.info);
    for (const auto& [pass, links] : stayed_) {
      for (const Link& link : ids_ == Ids::kByPath ? whole_run_ : links) expectStoredIfUntouched(rows, link);
    }
    for (const Link& name : always_named_) expectStoredOrListed(rows, name);
    const bool complete = night.info.verdict == Verdict::kComplete;
    EXPECT_EQ(night.info.errors, 0);
    EXPECT_EQ(complete, night.info.unproved == 0);
    if (complete && ids_ == Ids::kByPath) {
      EXPECT_TRUE(std::ranges::any_of(states_, [&](auto& state) { return isExactly(rows, night.info, state); }));
    } else if (complete) {
      for (const Link& link : linksOf(site_.filesystem)) {
        if (always_inside_.contains(link.place())) expectStoredIfUntouched(rows, link);
      }
    }
    for (const auto& [id, places] : rows.backlinks) {
      const auto is_kept = [&](const Place& place) { return liesInKeptSubtree(rows, place.parent); };
      if (!complete && (std::ranges::all_of(places, is_kept) || isKept(rows, id))) continue;
      EXPECT_LE(places.size(), ids_ == Ids::kByPath || isStandIn(id) ? 1 : most_links_.at(id))
          << "object " << id.low << " is doubled";
    }
    if (night.changes == 0) {
      EXPECT_EQ(night.info.verdict, Verdict::kComplete);
      EXPECT_EQ(night.info.files, whole_run_.size());
      EXPECT_THAT(rows.notes, testing::IsEmpty());
    }
    // The oracle for logs asks for more names than these rules can keep.
    EXPECT_THAT(night.broken,
                testing::Not(testing::ContainsRegex(ids_ == Ids::kByPath ? "rows|backlinks|rights"
                                                                         : "rows|backlinks|rights|torn|stale")));
    return night;
  }

  uint32_t passes() const { return pass_; }

 private:
  bool isUntouched(ObjectId id) const {
    const MemoryFilesystem::Object* now = site_.filesystem.find(id);
    return now != nullptr && before_.contains(id) && now->attributes == before_.at(id).attributes;
  }

  bool isExactly(const SnapshotRows& rows, const SnapshotInfo& info, const std::set<Link>& state) const {
    const auto is_file = [](const auto& name) { return name.second.type != FileType::kDirectory; };
    if (std::cmp_not_equal(std::ranges::count_if(rows.names, is_file), state.size())) return false;
    return info.files <= state.size() && std::ranges::all_of(state, [&](const Link& link) {
             const ObjectId stored = rows.at(link.path);
             if (!stored || !isUntouched(link.id)) return static_cast<bool>(stored);
             const MemoryFilesystem::Object& file = before_.at(link.id);
             return rows.contents.contains(stored) && rows.records.at(stored).version >> 32 == link.id.low &&
                    rows.contents.at(stored) == MemoryFilesystem::contents(link.id, file.version, file.attributes.size);
           });
  }

  static bool isKept(const SnapshotRows& rows, ObjectId id) {
    return std::ranges::any_of(rows.notes, [&](const Note& note) { return note.id == id && note.error == ENOENT; });
  }

  static bool liesInKeptSubtree(const SnapshotRows& rows, ObjectId id) {
    while (id != rows.root && !isKept(rows, id)) id = rows.backlinks.at(id).begin()->parent;
    return isKept(rows, id);
  }

  void expectStoredIfUntouched(const SnapshotRows& rows, const Link& link) const {
    if (!isUntouched(link.id)) return;
    const MemoryFilesystem::Object* now = site_.filesystem.find(link.id);
    const ObjectId stored = ids_ == Ids::kByPath ? rows.at(link.path) : link.id;
    ASSERT_TRUE(rows.contents.contains(stored)) << "file " << link.id.low << " is lost";
    EXPECT_EQ(rows.contents.at(stored), MemoryFilesystem::contents(link.id, now->version, now->attributes.size));
    EXPECT_FALSE(rows.records.at(stored).old);
    if (ids_ == Ids::kByPath) return;
    EXPECT_TRUE(rows.backlinks.at(stored).contains({link.directories.back(), link.path.back()})) << link.id.low;
  }

  static void expectStoredOrListed(const SnapshotRows& rows, const Link& name) {
    if (rows.at(name.path)) return;
    const Place place{rows.at({name.path.begin(), name.path.end() - 1}), name.path.back()};
    const auto lists = [&](const Note& note) { return note.place == place || note.id == place.parent; };
    EXPECT_TRUE(std::ranges::any_of(rows.notes, lists)) << testing::PrintToString(name.path) << " is dropped";
  }

  MemorySite& site_;
  Ids ids_;
  std::map<ObjectId, MemoryFilesystem::Object> before_;
  uint32_t pass_ = 1;
  std::map<uint32_t, std::set<Link>> stayed_;  // where they were during all of a pass
  std::set<Link> whole_run_;
  std::set<Place> always_inside_;
  std::vector<std::set<Link>> states_;  // without ids: every state of the tree
  std::set<Link> always_named_;         // without an id: some file had the name at every instant
  std::map<ObjectId, size_t> most_links_;
};

// A run during which `step` is called `pace` times for each of the first `calls`, on average.
inline MemorySite::Night backUpWhile(MemorySite& site, Ids ids, double pace, const std::function<void()>& step,
                                     int calls = INT_MAX) {
  Watch watch(site, ids);
  site.filesystem.before_call = [&](std::string_view) {
    yield();
    if (--calls < 0) return;
    while (std::bernoulli_distribution(pace / (1 + pace))(site.filesystem.random)) {
      step();
      watch.changed();
    }
  };
  return watch.backUp();
}

// A run in which `event` happens once, before that call.
inline MemorySite::Night backUpWith(MemorySite& site, Ids ids, int call, const std::function<void()>& event) {
  Watch watch(site, ids);
  site.filesystem.before_call = [&](std::string_view) {
    if (call-- != 0) return;
    event();
    watch.changed();
  };
  return watch.backUp();
}

inline std::vector<ObjectId> growTree(MemoryFilesystem& filesystem, ObjectId top, int directories, int files) {
  std::vector<ObjectId> made{top};
  const auto any = [&] { return made[filesystem.random() % made.size()]; };
  for (int i = 0; i < directories; ++i)
    made.push_back(filesystem.make({any(), fmt::format("d{}", i)}, FileType::kDirectory));
  for (int i = 0; i < files; ++i) filesystem.make({any(), fmt::format("f{}", i)}, FileType::kRegular, i % 8 == 7);
  return made;
}

inline void saveByRename(MemoryFilesystem& filesystem, const Place& place) {
  filesystem.make({place.parent, "temporary"}, FileType::kRegular);
  filesystem.rename({place.parent, "temporary"}, place);
}

inline void rotate(MemoryFilesystem& filesystem, ObjectId directory, int logs) {
  for (int log = logs; log-- > 0;) {
    const Place from{directory, std::to_string(log)};
    if (filesystem.at(from)) filesystem.rename(from, {directory, std::to_string(log + 1)});
  }
  filesystem.make({directory, "0"}, FileType::kRegular);
}

class Mounts : public testing::TestWithParam<Ids> {};
class MountsWithIds : public testing::TestWithParam<Ids> {};

constexpr MemoryFilesystem::Options kMount{.logged = false, .page_entries = 64};

}  // namespace sheaf
