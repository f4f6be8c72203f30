// Backups of a mount that has no change log, by the rules of backup/relist/passes.h.

#include <ranges>

#include "backup/fixture.h"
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
    for (const auto& [id, places] : rows.backlinks) {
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
  void expectStoredIfUntouched(const SnapshotRows& rows, const Link& link) const {
    const MemoryFilesystem::Object* now = site_.filesystem.find(link.id);
    if (now == nullptr || !before_.contains(link.id) || now->attributes != before_.at(link.id).attributes) return;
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
  std::set<Link> always_named_;  // without an id: some file had the name at every instant
  std::map<ObjectId, size_t> most_links_;
};

// A run during which `step` is called `pace` times for each call, on average.
MemorySite::Night backUpWhile(MemorySite& site, Ids ids, double pace, const std::function<void()>& step) {
  Watch watch(site, ids);
  site.filesystem.before_call = [&](std::string_view) {
    yield();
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

TEST_P(Mounts, OrdinaryWorkEndsComplete) {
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
        EXPECT_EQ(backUpWhile(site, GetParam(), pace, work).info.verdict, Verdict::kComplete);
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
      const Place place{kRoot, std::to_string(decode<BackupState>(stage.state).relist.pass)};
      if (!filesystem.at(place)) makeFiles(filesystem, place, 1);
    };
    const SnapshotRows rows(site.repository, site.backUp().info);
    std::set<ObjectId> listed;
    for (const Note& note : rows.notes) listed.insert(note.id);
    EXPECT_EQ(listed, (std::set{kRoot, rows.at({"3"})}));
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
