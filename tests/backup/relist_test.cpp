// Backups of a mount that has no change log, by the rules of backup/relist/passes.h.

#include <ranges>

#include "backup/fixture.h"
#include "backup/night.h"
#include "support/mounted_source.h"

namespace sheaf {
namespace {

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

std::set<Link> linksOf(const MemoryFilesystem& filesystem) {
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
      EXPECT_LE(places.size(), ids_ == Ids::kByPath ? 1 : most_links_.at(id)) << "object " << id.low << " is doubled";
    }
    if (night.changes == 0) {
      EXPECT_EQ(night.info.verdict, Verdict::kComplete);
      EXPECT_EQ(night.info.files, whole_run_.size());
      EXPECT_THAT(rows.notes, testing::IsEmpty());
    }
    // The oracle for logs asks for more names than these rules can keep.
    EXPECT_THAT(night.broken, testing::Not(testing::ContainsRegex(ids_ == Ids::kByPath ? "rows|backlinks"
                                                                                       : "rows|backlinks|torn|stale")));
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
MemorySite::Night backUpWhile(MemorySite& site, Ids ids, double pace, const std::function<void()>& step,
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
MemorySite::Night backUpWith(MemorySite& site, Ids ids, int call, const std::function<void()>& event) {
  Watch watch(site, ids);
  site.filesystem.before_call = [&](std::string_view) {
    if (call-- != 0) return;
    event();
    watch.changed();
  };
  return watch.backUp();
}

std::vector<ObjectId> growTree(MemoryFilesystem& filesystem, ObjectId top, int directories, int files) {
  std::vector<ObjectId> made{top};
  const auto any = [&] { return made[filesystem.random() % made.size()]; };
  for (int i = 0; i < directories; ++i)
    made.push_back(filesystem.make({any(), fmt::format("d{}", i)}, FileType::kDirectory));
  for (int i = 0; i < files; ++i) filesystem.make({any(), fmt::format("f{}", i)}, FileType::kRegular, i % 8 == 7);
  return made;
}

void saveByRename(MemoryFilesystem& filesystem, const Place& place) {
  filesystem.make({place.parent, "temporary"}, FileType::kRegular);
  filesystem.rename({place.parent, "temporary"}, place);
}

void rotate(MemoryFilesystem& filesystem, ObjectId directory, int logs) {
  for (int log = logs; log-- > 0;) {
    const Place from{directory, std::to_string(log)};
    if (filesystem.at(from)) filesystem.rename(from, {directory, std::to_string(log + 1)});
  }
  filesystem.make({directory, "0"}, FileType::kRegular);
}

class Mounts : public testing::TestWithParam<Ids> {};
class MountsWithIds : public testing::TestWithParam<Ids> {};
INSTANTIATE_TEST_SUITE_P(Ids, Mounts, testing::Values(Ids::kByPath, Ids::kStable, Ids::kOpenable));
INSTANTIATE_TEST_SUITE_P(Ids, MountsWithIds, testing::Values(Ids::kStable, Ids::kOpenable));

constexpr MemoryFilesystem::Options kMount{.logged = false, .page_entries = 64};

TEST_P(Mounts, KeepTheRulesUnderHarshChurn) {
  const std::array<ChurnMix, 3> mixes{kEvenMix, ChurnMix{.rename = 1},
                                      ChurnMix{.create = 2, .rename = 4, .link = 2, .remove = 1, .exchange = 1}};
  for (const uint64_t seed : seeds(150)) {
    const MemoryFilesystem::Options options{.large_share = 0.1,
                                            .logged = false,
                                            .cookies = static_cast<Cookies::Kind>(seed / 3 % 3),
                                            .page_entries = 1 + seed % 4,
                                            .hides_types = seed % 7 == 0};
    onSite(seed, options, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      change(filesystem, kGrowingMix, 80);
      site.repeat_share = seed % 2 == 0 ? 0.1 : 0;
      for (const double pace : {0.2, 0.01, 0.4, 0.04, 0.0}) {
        backUpWhile(site, GetParam(), pace, [&] { filesystem.change(mixes[seed % 3]); });
        change(filesystem, kEvenMix, 20);
      }
    });
    if (HasFailure()) return;
  }
}

TEST_P(Mounts, OrdinaryWorkIsNoErrorAndEndsCompleteOnceItPauses) {
  for (const uint64_t seed : seeds(40)) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> directories = growTree(filesystem, kRoot, 20, 40);
      int steps = 0;
      const auto work = [&] {
        const uint64_t program = filesystem.random() % 6;
        if (program == 4) return saveByRename(filesystem, {directories[3], "document"});
        if (program == 5) return rotate(filesystem, directories[5], 3);
        // A scratch directory is made, filled, and removed.
        const ObjectId parent = directories[program / 2];
        const auto& names = filesystem.find(parent)->children;
        const Bytes prefix = fmt::format("scratch{}.", program);
        const auto found = names.lower_bound(prefix);
        if (found == names.end() || !found->first.starts_with(prefix)) {
          filesystem.make({parent, prefix + std::to_string(++steps)}, FileType::kDirectory);
        } else if (const Place out{found->second, "out"}; !filesystem.at(out)) {
          filesystem.make(out, program % 2 == 0 ? FileType::kDirectory : FileType::kRegular, true);
        } else {
          filesystem.remove(out);
          filesystem.remove({parent, Bytes(found->first)});
        }
      };
      for (const double pace : {0.02, 0.2, 1.5}) {
        // Watch allows no errors.
        backUpWhile(site, GetParam(), pace, work, 600);
        EXPECT_EQ(backUpWhile(site, GetParam(), pace, work, 100).info.verdict, Verdict::kComplete);
      }
    });
  }
}

TEST_P(Mounts, AQuietRunTakesTwoPasses) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    growTree(filesystem, kRoot, 10, 30);
    for (int night = 0; night < 2; ++night) {
      Watch watch(site, GetParam());
      int listings = 0;
      filesystem.before_call = [&](std::string_view call) { listings += call == "list"; };
      EXPECT_EQ(counter(watch.backUp().counters, "files_read"), night == 0 ? 30 : 0);
      EXPECT_EQ(watch.passes(), 2);
      EXPECT_EQ(listings, 11);
    }
  });
}

TEST_P(MountsWithIds, ADirectoryThatIsRenamedInPlaceIsNeverLostUnderComplete) {
  int partial = 0;
  for (const uint64_t seed : seeds(60)) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      Place place{growTree(filesystem, kRoot, 8, 0)[seed % 8], "run"};
      growTree(filesystem, filesystem.make(place, FileType::kDirectory), 6, 12);
      int renames = 0;
      const auto night = backUpWhile(site, GetParam(), std::array{0.03, 0.3, 1.0, 10.0}[seed % 4], [&] {
        const Place next{place.parent, fmt::format("run.{}", ++renames)};
        filesystem.rename(place, next);
        place = next;
      });
      partial += night.info.verdict == Verdict::kPartial;
      if (night.info.verdict == Verdict::kComplete) EXPECT_EQ(night.info.files, 12);
      EXPECT_EQ(backUpWhile(site, GetParam(), 0, {}).info.files, 12);
    });
  }
  if (GetParam() == Ids::kStable) EXPECT_GT(partial, 0);
}

TEST_P(MountsWithIds, OneRotationStoresEveryLogOnce) {
  for (int call = 0; call < 20; ++call) {
    onSite(call, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId logs = makeFiles(filesystem, {kRoot, "logs"}, 8);
      const auto night = backUpWith(site, GetParam(), call, [&] { rotate(filesystem, logs, 8); });
      EXPECT_EQ(night.info.verdict, Verdict::kComplete);
      const SnapshotRows rows(site.repository, night.info);
      for (const auto& [name, id] : filesystem.find(logs)->children) EXPECT_EQ(rows.at({"logs", name}), id);
    });
  }
}

TEST_P(MountsWithIds, AFileIsReadUnderTheNameThatIsLeft) {
  for (int call = 0; call < 40; ++call) {
    onSite(call, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::array places{Place{makeFiles(filesystem, {kRoot, "a"}, 1), "x"},
                              Place{makeFiles(filesystem, {kRoot, "b"}, 1), "x"}};
      const ObjectId file = filesystem.make(places[0], FileType::kRegular, call % 4 < 2);
      filesystem.link(file, places[1]);
      const auto night = backUpWith(site, GetParam(), call, [&] { saveByRename(filesystem, places[call % 2]); });
      const SnapshotRows rows(site.repository, night.info);
      EXPECT_TRUE(rows.contents.contains(file));
      EXPECT_TRUE(rows.backlinks.at(file).contains(places[1 - call % 2]));
      EXPECT_EQ(night.info.files, 4);
    });
  }
}

// The walk sees a link under two names, and the directory of the first is gone before a pass can correct that.
TEST(Mounts, ALinkIsNotDoubledByADirectoryThatNoPassReaches) {
  for (int call = 0; call < 60; ++call) {
    onSite(call % 2, {.logged = false, .page_entries = 64, .width = 1},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             const std::array<Bytes, 2> names{call % 2 == 0 ? "a" : "b", call % 2 == 0 ? "b" : "a"};
             const Place from{makeFiles(filesystem, {kRoot, names[0]}, 2), "link"};
             const Place to{makeFiles(filesystem, {kRoot, names[1]}, 2), "link"};
             filesystem.link(filesystem.make({kRoot, "file"}, FileType::kRegular), from);
             const auto night = backUpWith(site, Ids::kStable, call / 2, [&] {
               filesystem.rename(from, to);
               filesystem.rename({kRoot, names[0]}, {MemoryFilesystem::kTop, "gone"});
             });
             EXPECT_LE(night.info.files, 6);
           });
  }
}

TEST_P(Mounts, OnlyADirectoryThatNoPassFoundStillIsListed) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    site.make_source = [&](MemoryFilesystem& mounted) { return makeMountedSource(mounted, GetParam()); };
    site.before_stage = [&](const Stage& stage) {
      const auto state = decode<BackupState>(stage.state);
      const Place place{kRoot, std::to_string(state.relist.pass)};
      if (!filesystem.at(place)) makeFiles(filesystem, place, 1);
      // The restless directories never pause.
      filesystem.before_call = [&, pins = state.in("relist/pin")](std::string_view) {
        if (pins) filesystem.chgrp(kRoot);
      };
    };
    const SnapshotRows rows(site.repository, site.backUp().info);
    std::map<ObjectId, Note::Reason> listed;
    for (const Note& note : rows.notes) listed.emplace(note.id, note.reason);
    std::map<ObjectId, Note::Reason> expected{{kRoot, Note::kUnproved}, {rows.at({"3"}), Note::kStillChanging}};
    // With no ids, all below a changed directory is listed anew.
    if (GetParam() == Ids::kByPath) {
      for (const char* name : {"1", "2"}) expected.emplace(rows.at({name}), Note::kStillChanging);
    }
    EXPECT_EQ(listed, expected);
  });
}

TEST_P(Mounts, DirectoriesThatKeepMovingHideNothingUnderComplete) {
  std::map<Verdict, int> verdicts;
  for (const uint64_t seed : seeds(60)) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> parents = growTree(filesystem, kRoot, 1 + static_cast<int>(seed % 5), 0);
      std::vector<Place> moving;
      for (const char* name : {"x", "y", "z"}) makeFiles(filesystem, moving.emplace_back(kRoot, name), 2);
      const auto night = backUpWhile(site, GetParam(), std::array{0.02, 0.1, 0.5}[seed % 3], [&] {
        Place& place = moving[filesystem.random() % moving.size()];
        const Place next{parents[filesystem.random() % parents.size()], place.name};
        if (next != place) filesystem.rename(std::exchange(place, next), next);
      });
      ++verdicts[night.info.verdict];
      if (night.info.verdict == Verdict::kComplete) EXPECT_EQ(night.info.files, 6);
    });
  }
  EXPECT_GT(verdicts[Verdict::kComplete], 0);
  EXPECT_GT(verdicts[Verdict::kPartial], 0);
}

// The second move takes the directory to one that the pass has come to, and leaves no changed directory behind.
TEST_P(MountsWithIds, ADirectoryThatLeavesOneThatIsThenRemovedIsFound) {
  for (int run = 0; run < 400 && !HasFailure(); ++run) {
    onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      std::array<ObjectId, 3> parents;
      for (int i = 0; i < 3; ++i) parents.at(i) = makeFiles(filesystem, {kRoot, std::to_string(i)}, 0);
      std::ranges::rotate(parents, parents.begin() + run % 3);
      const Place doomed{parents[0], "doomed"};
      Place place{parents[1], "hidden"};
      const Place refuge{makeFiles(filesystem, doomed, 0), "hidden"};
      makeFiles(filesystem, place, 1);
      Watch watch(site, GetParam());
      int calls = 0;
      filesystem.before_call = [&](std::string_view) {
        if (++calls == run / 20) filesystem.rename(std::exchange(place, refuge), refuge);
        if (calls == 20 + run % 20 && place == refuge) {
          filesystem.rename(refuge, {parents[2], "hidden"});
          filesystem.remove(doomed);
        }
        watch.changed();
      };
      EXPECT_EQ(watch.backUp().info.files, 1);
    });
  }
}

// Subdirectories that a new listing finds still must not make up for the change that led to it.
TEST_P(Mounts, APassThatMetAChangeIsNeverQuiet) {
  for (int still = 0; still < 8; ++still) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      for (int i = 0; i < still; ++i) makeFiles(filesystem, {kRoot, std::to_string(i)}, 0);
      mount(site, GetParam());
      site.before_stage = [&](const Stage& stage) {
        const auto state = decode<BackupState>(stage.state);
        if (state.in("relist/pass") && !filesystem.at({kRoot, "new"}))
          filesystem.make({kRoot, "new"}, FileType::kRegular);
        EXPECT_FALSE(state.relist.pass == 2 && state.relist.quiet) << still;
      };
      EXPECT_EQ(site.backUp().info.verdict, Verdict::kComplete);
    });
  }
}

TEST_P(Mounts, OneRenameNeitherHidesNorDoubles) {
  for (int call = 0; call < 80; ++call) {
    onSite(call, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::array tops{makeFiles(filesystem, {kRoot, "a"}, 1), makeFiles(filesystem, {kRoot, "b"}, 1)};
      const Place one{tops[0], "tree"};
      const Place other{tops[1], "tree"};
      makeFiles(filesystem, {makeFiles(filesystem, one, 1), "below"}, 2);
      if (call % 2 == 0) makeFiles(filesystem, {makeFiles(filesystem, other, 1), "below"}, 2);
      const auto night = backUpWith(site, GetParam(), call / 2, [&] {
        call % 2 == 0 ? filesystem.exchange(one, other) : filesystem.rename(one, other);
      });
      EXPECT_EQ(night.info.verdict, Verdict::kComplete);
      EXPECT_EQ(night.info.files, call % 2 == 0 ? 8 : 5);
    });
  }
}

// No pass is ever quiet here.
TEST_P(MountsWithIds, ADirectoryThatPausesNowAndThenIsProved) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId busy = growTree(filesystem, kRoot, 40, 40).back();
    Watch watch(site, GetParam());
    int calls = 0;
    filesystem.before_call = [&](std::string_view) {
      if (++calls % 30 != 0) return;
      filesystem.make({busy, std::to_string(calls)}, FileType::kRegular);
      saveByRename(filesystem, {kRoot, "document"});
      watch.changed();
    };
    EXPECT_EQ(watch.backUp().info.verdict, Verdict::kComplete);
  });
}

// More directories than one task may watch, and clocks that are right, ahead and far ahead.
TEST_P(Mounts, AStillTreeIsProvedHoweverYoungItLooks) {
  for (const auto [directories, ahead] : {std::pair(3, 0), {3, 50}, {3, 86400}, {4200, 0}, {4200, 86400}}) {
    onSite(1, {.logged = false, .page_entries = 64, .clock_lag = -ahead, .young_seconds = 30},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             growTree(filesystem, kRoot, directories, 3);
             mount(site, GetParam());
             const SnapshotInfo info = site.backUp().info;
             EXPECT_EQ(info.verdict, Verdict::kComplete);
             EXPECT_EQ(info.skipped, 0);
             EXPECT_EQ(info.files, 3);
           });
  }
}

class KeptSubtrees : public testing::TestWithParam<Ids> {
 protected:
  SnapshotRows backUpUnproved(MemorySite& site) {
    site.filesystem.before_call = [&](std::string_view) { site.filesystem.chgrp(kRoot); };
    const SnapshotInfo info = site.backUp().info;
    site.filesystem.before_call = [](std::string_view) {};
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    EXPECT_EQ(info.errors, 0);
    return {site.repository, info};
  }
};
INSTANTIATE_TEST_SUITE_P(Ids, KeptSubtrees, testing::Values(Ids::kByPath, Ids::kStable));

TEST_P(KeptSubtrees, StayForThreeUnprovedNights) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId below = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "tree"}, 1), "below"}, 1);
    filesystem.make({below, "large"}, FileType::kRegular, true);
    mount(site, GetParam());
    const SnapshotRows first(site.repository, site.backUp().info);
    filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
    for (int night = 0; night < 3; ++night) {
      const SnapshotRows rows = backUpUnproved(site);
      EXPECT_EQ(rows.names, first.names);
      EXPECT_EQ(rows.contents, first.contents);
      const auto keeps = [&](const Note& note) { return note.id == rows.at({"tree"}) && note.error == ENOENT; };
      EXPECT_EQ(std::ranges::count_if(rows.notes, keeps), 1);
    }
    EXPECT_THAT(backUpUnproved(site).names, testing::IsEmpty());
  });
}

TEST_P(KeptSubtrees, IncludeTheFilesOfADirectoryThatLeftBeforeItWasListed) {
  for (int call = 0; call < 12; ++call) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      makeFiles(filesystem, {kRoot, "tree"}, 2);
      mount(site, GetParam());
      const SnapshotRows first(site.repository, site.backUp().info);
      int calls = 0;
      filesystem.before_call = [&](std::string_view) {
        filesystem.chgrp(kRoot);
        if (calls++ == call) filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
      };
      EXPECT_EQ(SnapshotRows(site.repository, site.backUp().info).contents, first.contents) << call;
    });
  }
}

TEST(KeptSubtree, NoRenameCostsALastCopyWhereverTheRunCloses) {
  for (const uint64_t seed : seeds(400)) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> directories = growTree(filesystem, kRoot, 8, 16);
      mount(site, Ids::kStable);
      const SnapshotRows first(site.repository, site.backUp().info);
      int renames = 0;
      // These are read after all names are known, so a run can close in its walk with no name pending.
      for (const auto& [id, record] : first.records) {
        if (record.data == ObjectRecord::kChunked) filesystem.write(id);
      }
      const uint64_t begin = 1 + filesystem.random() % 200;
      const SnapshotInfo info = Night(site, {.begin = begin, .loses_source = seed % 2 == 0}).run([&] {
        if (filesystem.random() % 6 != 0) return;
        const Place place = *filesystem.find(directories[1 + filesystem.random() % 8])->places.begin();
        filesystem.rename(place, {place.parent, fmt::format("r{}", ++renames)});
      });
      const SnapshotRows rows(site.repository, info);
      for (const auto& [id, contents] : first.contents) EXPECT_TRUE(rows.contents.contains(id)) << id.low;
    });
    if (HasFailure()) return;
  }
}

TEST_P(KeptSubtrees, GoOnTheFirstProvedNight) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "tree"}, 1);
    mount(site, GetParam());
    site.backUp();
    filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
    EXPECT_TRUE(backUpUnproved(site).at({"tree", "0"}));
    const SnapshotRows rows(site.repository, site.backUp().info);
    EXPECT_THAT(rows.names, testing::IsEmpty());
    EXPECT_THAT(rows.notes, testing::IsEmpty());
  });
}

TEST_P(KeptSubtrees, LackWhatIsExcludedOrSeenElsewhere) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId tree = makeFiles(filesystem, {kRoot, "tree"}, 3);
    makeFiles(filesystem, {kRoot, "private"}, 1);
    mount(site, GetParam());
    site.backUp();
    site.parameters.excludes = {"private", "1"};
    filesystem.rename({tree, "2"}, {kRoot, "moved"});
    for (const char* name : {"tree", "private"}) filesystem.rename({kRoot, name}, {MemoryFilesystem::kTop, name});
    const SnapshotRows rows = backUpUnproved(site);
    EXPECT_TRUE(rows.at({"tree", "0"}));
    EXPECT_FALSE(rows.at({"tree", "1"}));
    EXPECT_EQ(static_cast<bool>(rows.at({"tree", "2"})), GetParam() == Ids::kByPath);
    EXPECT_FALSE(rows.at({"private"}));
  });
}

TEST(Mounts, ADirectoryOfTheLastSnapshotThatDodgesEveryListingIsFoundByItsId) {
  for (const bool excluded : {false, true}) {
    onSite(2, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.excludes = {"private"};
      const ObjectId busy = makeFiles(filesystem, {kRoot, "busy"}, 1);
      const Place inside{makeFiles(filesystem, {kRoot, excluded ? "private" : "public"}, 0), "dodger"};
      const Place outside{MemoryFilesystem::kTop, "dodger"};
      const ObjectId dodger = makeFiles(filesystem, {kRoot, "dodger"}, 3);
      site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kOpenable); };
      site.backUp();
      filesystem.rename({kRoot, "dodger"}, outside);
      filesystem.before_call = [&](std::string_view call) {
        saveByRename(filesystem, {busy, "0"});
        if (call == "parentOf" && filesystem.at(outside)) filesystem.rename(outside, inside);
      };
      const SnapshotRows rows(site.repository, site.backUp().info);
      EXPECT_EQ(filesystem.at(inside), dodger);
      EXPECT_EQ(rows.contents.contains(filesystem.at({dodger, "0"})), !excluded);
    });
  }
}

TEST(Mounts, LinksThatComeAndGoCostAFileNoNameThatStays) {
  for (uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    onSite(seed, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "still"}, 1), "0"});
      const std::array busy{makeFiles(filesystem, {kRoot, "a"}, 1), makeFiles(filesystem, {kRoot, "z"}, 1)};
      if (seed % 2 == 0) site.backUp();
      filesystem.before_call = [&](std::string_view) {
        if (filesystem.random() % 4 != 0) return;
        const Place place{busy[filesystem.random() % 2], "link"};
        filesystem.at(place) ? filesystem.remove(place) : filesystem.link(file, place);
      };
      EXPECT_EQ(SnapshotRows(site.repository, site.backUp().info).at({"still", "0"}), file);
    });
  }
}

TEST_P(MountsWithIds, AMovedNameOfAFileThatHadTwoLinksIsStoredOnce) {
  for (int call = 0; call < 60; ++call) {
    onSite(call, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      std::array<Place, 3> places;
      for (int i = 0; i < 3; ++i) places.at(i) = {makeFiles(filesystem, {kRoot, std::to_string(i)}, 0), "moved"};
      std::ranges::shuffle(places, filesystem.random);
      places[2].name = "removed";
      const ObjectId file = filesystem.make(places[0], FileType::kRegular);
      filesystem.link(file, places[2]);
      const auto night = backUpWith(site, GetParam(), call / 3, [&] {
        filesystem.remove(places[2]);
        filesystem.rename(places[0], places[1]);
      });
      const std::set<Place> stored = SnapshotRows(site.repository, night.info).backlinks.at(file);
      EXPECT_EQ(std::ranges::count(stored, "moved", &Place::name), 1);
    });
  }
}

TEST(Mounts, AChangedFileThatOnlyAPassMeetsIsRead) {
  onSite(5, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 1);
    const ObjectId file = filesystem.at({closed, "0"});
    site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kStable); };
    const SnapshotRows before(site.repository, site.backUp().info);
    filesystem.write(file);
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    const Place added{kRoot, "added"};
    site.before_stage = [&](const Stage& stage) {
      if (stage.name == "list again" && !filesystem.at(added)) filesystem.link(file, added);
    };
    const SnapshotRows after(site.repository, site.backUp().info);
    EXPECT_NE(after.contents.at(after.at({"added"})), before.contents.at(before.at({"closed", "0"})));
  });
}

TEST(Mounts, WithNoIdsATreeThatTakesAnothersPathIsListedAgain) {
  onSite(3, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId old_tree = makeFiles(filesystem, {kRoot, "a"}, 0);
    const ObjectId new_tree = makeFiles(filesystem, {MemoryFilesystem::kTop, "new"}, 0);
    makeFiles(filesystem, {old_tree, "t"}, 1);
    makeFiles(filesystem, {new_tree, "t"}, 2);
    site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kByPath); };
    site.before_stage = [&](const Stage& stage) {
      if (stage.name != "list again" || filesystem.at({kRoot, "a"}) == new_tree) return;
      filesystem.rename({kRoot, "a"}, {MemoryFilesystem::kTop, "old"});
      filesystem.rename({MemoryFilesystem::kTop, "new"}, {kRoot, "a"});
    };
    EXPECT_TRUE(SnapshotRows(site.repository, site.backUp().info).at({"a", "t", "1"}));
  });
}

}  // namespace
}  // namespace sheaf
