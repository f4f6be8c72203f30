// Nights that are cut, or meet errors, between the batches of wide directories, while those move and the rules change.

#include <absl/cleanup/cleanup.h>

#include "backup/lister.h"
#include "backup/night.h"
#include "backup/walk/walk.h"

namespace sheaf {
namespace {

enum class Kind : uint8_t { kLog, kLogWithoutIds, kNoLog, kMount, kList, kCount };

struct Version {
  ObjectId id;
  uint64_t version = 0;
};
using Versions = std::map<Bytes, Version>;

class WideSeason {
 public:
  WideSeason(MemorySite& site, Kind kind) : site_(site), kind_(kind) {
    if (kind >= Kind::kMount) mount(site, Trust::Ids::kStable);
    grow(kRoot, 0);
  }

  void run() {
    drawRules();
    night({});
    for (int number = 0; number < 8 && !testing::Test::HasFailure(); ++number) {
      SCOPED_TRACE(testing::Message() << "stormy night " << number);
      if (draw(3) == 0 || !filesystem_.options.logged) edit(draw(2) == 0 ? 1 : 5);
      if (moves_ && draw(3) == 0) move();
      if (draw(6) == 0) drawRules();
      if (filesystem_.options.logged && draw(8) == 0) filesystem_.dropReaders(0);
      const uint64_t calls = draw(3) == 0 ? kLong : 5 + draw(20U << draw(5));
      site_.parameters.rescan = draw(calls == kLong ? 2 : 6) == 0;
      night({.calls = calls, .errors = draw(2) == 0, .moves = moves_ && draw(2) == 0});
    }
    site_.parameters.rescan = false;
    // What a stormy night has forgotten shows as an edit that is never saved.
    for (int round = 0; round < 2; ++round, edit(1)) {
      const Time still = wallClock();
      for (int number = 0; !testing::Test::HasFailure(); ++number) {
        SCOPED_TRACE(testing::Message() << "still night " << round << '.' << number);
        ASSERT_LT(number, 4) << "it is not complete in time";
        const SnapshotInfo info = night({});
        if (info.verdict == Verdict::kComplete && info.time() >= still) break;
      }
    }
  }

 private:
  static constexpr uint64_t kLong = 20'000;

  struct Weather {
    uint64_t calls = kLong;
    bool errors = false;
    bool moves = false;
  };

  uint64_t draw(uint64_t end) { return filesystem_.random() % end; }
  // More often one near the root.
  ObjectId anyDirectory() {
    const ObjectId id = directories_[draw(directories_.size())];
    return id == kRoot || draw(2) == 0 ? id : filesystem_.find(id)->places.begin()->parent;
  }

  void grow(ObjectId directory, int depth) {
    directories_.push_back(directory);
    for (uint64_t file = draw(6); file-- > 0;) filesystem_.make({directory, std::to_string(file)}, FileType::kRegular);
    for (const char* name : {"a", "b", "c"}) {
      if (depth < 2 || (depth == 2 && draw(4) == 0))
        grow(filesystem_.make({directory, name}, FileType::kDirectory), depth + 1);
    }
  }

  void drawRules() {
    const std::vector<std::vector<Bytes>> all{
        {}, {"/c"}, {"/*/b", "/1"}, {"c/", "2"}, {"/a/*/[01]"}, {"0", "!/a/*/0"}, {"/none"}};
    site_.parameters.excludes = all[draw(all.size())];
  }

  void edit(uint64_t one_in) {
    for (const auto& [path, id] : pathsOf(filesystem_)) {
      if (filesystem_.find(id)->attributes.type != FileType::kRegular || draw(one_in) != 0) continue;
      filesystem_.write(id);
      lines_ += "look " + path + '\n';
    }
  }

  void move() {
    const ObjectId id = anyDirectory();
    const Place to{anyDirectory(), Bytes(1, static_cast<char>('a' + draw(5)))};
    if (id == kRoot || filesystem_.at(to)) return;
    const auto list = [&] {
      for (const auto& [path, each] : pathsOf(filesystem_)) lines_ += each == id ? "look " + path + '\n' : "";
    };
    list();
    filesystem_.rename(Place(*filesystem_.find(id)->places.begin()), to);
    list();
  }

  void collect(const ExcludeRules& rules, ObjectId directory, const Bytes& path, const Bytes& state, Versions& tree) {
    for (const auto& [name, id] : filesystem_.find(directory)->children) {
      const MemoryFilesystem::Object& object = *filesystem_.find(id);
      const bool is_directory = object.attributes.type == FileType::kDirectory;
      if (rules.match(state, name, is_directory)) continue;
      tree[path + '/' + name] = {id, is_directory ? 0 : object.version};
      if (is_directory) collect(rules, id, path + '/' + name, rules.descend(state, name), tree);
    }
  }

  SnapshotInfo night(const Weather& weather) {
    sleepFor(24h);
    const Time began = wallClock();
    if (kind_ == Kind::kList) listNext(site_, std::exchange(lines_, {}));
    const ExcludeRules rules(site_.parameters.excludes);
    collect(rules, kRoot, "", rules.rootState(), evenings_[began]);
    const uint64_t span = std::min<uint64_t>(weather.calls, 250);
    std::set<ObjectId> broken;
    for (uint64_t count = weather.errors ? 1 + draw(4) : 0; count > 0; --count) broken.insert(anyDirectory());
    broken.erase(kRoot);
    const uint64_t from = draw(2) * draw(span);
    const uint64_t to = draw(2) == 0 ? kLong : from + draw(span);
    const uint64_t moves_at = weather.moves ? 1 + draw(span) : 0;
    Night night(site_, {.begin = weather.calls, .hurry = weather.calls + draw(30)});
    filesystem_.failing = [&](ObjectId id) {
      return night.calls() >= from && night.calls() < to && broken.contains(id);
    };
    const SnapshotInfo info = night.run([&] {
      sleepFor(1s);
      for (int count = night.calls() == moves_at ? 3 : 0; count > 0; --count) move();
    });
    filesystem_.failing = [](ObjectId) { return false; };
    if (weather.moves) evenings_[began].clear();
    const Versions& then = std::prev(evenings_.upper_bound(info.time()))->second;
    if (info.verdict == Verdict::kComplete && !then.empty()) expectAsOf(then, info);
    return info;
  }

  void expectAsOf(const Versions& then, const SnapshotInfo& info) {
    const SnapshotRows rows(site_.repository, info);
    std::map<Bytes, ObjectId> paths{{"", rows.root}};
    for (const auto& [path, id] : paths) {
      EXPECT_TRUE(path.empty() || then.contains(path)) << path << " is saved, and is excluded or gone";
      for (auto row = rows.names.lower_bound({id}); row != rows.names.end() && row->first.parent == id; ++row)
        paths[path + '/' + row->first.name] = row->second.id;
    }
    for (const auto& [path, expected] : then) {
      ASSERT_EQ(paths[path], expected.id) << path << " is missing";
      EXPECT_GE(rows.records.at(expected.id).version, expected.version) << path << " lacks an edit";
    }
  }

  MemorySite& site_;
  MemoryFilesystem& filesystem_ = site_.filesystem;
  const Kind kind_;
  const bool moves_ = draw(2) == 0;
  std::vector<ObjectId> directories_;
  std::map<Time, Versions> evenings_;  // empty if directories moved in that night
  Bytes lines_;                        // of the next list
};

void runWideSeason(uint64_t seed) {
  const size_t usual = std::exchange(listedBatchEntries(), 1 + seed % 2);
  const absl::Cleanup restore = [&] { listedBatchEntries() = usual; };
  const auto kind = static_cast<Kind>(seed % static_cast<uint64_t>(Kind::kCount));
  const MemoryFilesystem::Options options{.logged = kind <= Kind::kLogWithoutIds,
                                          .page_entries = seed % 3 == 0 ? 4U : 64U,
                                          .width = seed % 7 == 0 ? 4U : 1U,
                                          .lists_ids = kind != Kind::kLogWithoutIds,
                                          .hides_ids = kind == Kind::kLogWithoutIds,
                                          .hides_types = seed % 11 == 0 && kind < Kind::kMount,
                                          .opening_is_a_call = true};
  onSite(seed, options, [&](MemorySite& site, MemoryFilesystem&) { WideSeason(site, kind).run(); });
}

TEST(WideNights, HandOnAllThatACutOrAnErrorLeaves) {
  for (const uint64_t seed : seeds(150)) {
    runWideSeason(seed);
    if (HasFailure()) break;
  }
}

TEST(WideNights, SaveNoPendingFileThatIsExcludedByThen) {
  for (const uint64_t seed : {102'933, 107'083}) runWideSeason(seed);
}

}  // namespace
}  // namespace sheaf
