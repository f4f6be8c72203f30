#pragma once

// An origin whose master key is in the wrong hands, and the copy that is pulled from it.

#include "base/retry.h"
#include "upkeep/site.h"

namespace sheaf::hostile {

constexpr uint64_t kFiles = 60;
constexpr int64_t kDay = 86400;
constexpr int kDaysKept = 6;
inline const ForgetOptions kPolicy{.policy = {{0, 0, kDaysKept}}, .force = true};

class Origin : public Site {
 public:
  std::string extract_of;  // what its nights claim

  std::string night(Time time = wallClock()) {
    amend = [&](Snapshot& snapshot) {
      snapshot.info.started = snapshot.info.finished = time;
      snapshot.info.extract_of = extract_of;
    };
    std::string id = publish();
    SegmentCache cache(store, repository.sealer());
    TableReader objects(cache, repository.load(newest()).tables.at(kObjectsTable));
    Records& records = history_.emplace_back();
    for (Cursor rows = objects.scan({idKey({2, 0})}); rows.row() != nullptr; rows.next()) {
      if (parseObjectKey(rows.row()->key).part == ObjectPart::kRecord)
        records[Bytes(rows.row()->key)] = decodeRecord(rows.row()->value);
    }
    return id;
  }

  std::string rewriteAll(uint64_t files = kFiles) {
    for (uint64_t file = 0; file < files; ++file) write(file, 500);
    return night();
  }

  size_t nights() const { return history_.size(); }
  SnapshotInfo newest() { return repository.findSnapshot("latest", "home"); }

  // Every pack that there ever was gets other bytes, which authenticate.
  void reseal() {
    std::map<PackId, std::vector<uint32_t>> block_sizes;
    for (const Records& records : history_) {
      for (const auto& [key, record] : records) {
        const ContentRef& content = record.content;
        if (content.size == 0) continue;
        std::vector<uint32_t>& sizes = block_sizes[content.pack];
        sizes.resize(std::max<size_t>(sizes.size(), content.block + 1));
        sizes[content.block] = std::max(sizes[content.block], content.offset + content.size);
      }
    }
    deleteContents();
    for (const auto& [pack, sizes] : block_sizes) {
      PackBuilder forged(repository.sealer(), pack);
      for (const uint32_t size : sizes) forged.add(randomBytes(size + 1));
      store.put(packKey(pack), ByteView(forged.finish()));
    }
  }

  void deleteContents() {
    for (const char* folder : {"packs/", "pack-layers/", "pack-tables/"})
      removeWithTwins(store, listKeys(store, folder));
  }

  // A night with the records of an earlier one, each of which asks for `more` bytes.
  void replay(size_t earlier, uint32_t more = 0) {
    for (auto [key, record] : history_.at(earlier)) {
      if (record.content.size > 0) record.content.size += more;
      put(kObjectsTable, key, encodeRecord(record));
    }
    night();
  }

  // Lists the newest catalog again, as the first snapshot of a new source. The entry may say something else.
  void listAgain(const std::string& id, const std::function<void(SnapshotInfo&)>& forge = [](SnapshotInfo&) {}) {
    SnapshotInfo info = newest();
    info.id = id;
    info.source = "x" + randomName();
    info.sequence = 1;
    repository.publish(info);
    const std::string key = readListing(repository, info.source).at(0).entries.at(0);
    forge(info);
    replaceSealed(key, info);
  }

  void forgeManifest(const std::function<void(Snapshot&)>& forge) {
    night();
    const SnapshotInfo info = newest();
    Snapshot snapshot = repository.load(info);
    forge(snapshot);
    replaceSealed(info.manifest, snapshot);
  }

  void misdescribeSegments() {
    forgeManifest([](Snapshot& snapshot) {
      for (Segment& segment : snapshot.tables.at(kObjectsTable)) {
        if (segment.object.empty()) segment = {.inlined = segment.inlined};
      }
    });
  }

  // One snapshot for each of so many days, from `first` on, which counts from today.
  void flood(int first, int days) {
    for (int day = first; day < first + days; ++day) night({wallClock().seconds + day * kDay});
  }

 private:
  using Records = std::map<Bytes, ObjectRecord>;

  void replaceSealed(const std::string& key, const auto& record) {
    removeWithTwins(store, {key});
    putSealed(store, repository.sealer(), key, record);
  }

  std::vector<Records> history_;
};

// Remembers how each snapshot read when it had arrived.
class Copy : public Site {
 public:
  void expectUnchanged() {
    for (const SnapshotInfo& info : repository.snapshots()) {
      const Files files = read(repository.findSnapshot(info.id));
      EXPECT_TRUE(files == first_.emplace(info.id, files).first->second) << "snapshot " << info.sequence;
    }
  }

  bool has(const std::string& id) { return std::ranges::count(repository.snapshots(), id, &SnapshotInfo::id) > 0; }

 private:
  std::map<std::string, Files> first_;
};

inline void attack(Origin& origin, const std::string& known) {
  const std::vector<std::function<void()>> attacks{
      [&] { origin.reseal(); },
      [&] { origin.reseal(); },
      [&] { origin.replay(randomNumber() % origin.nights()); },
      [&] { origin.replay(randomNumber() % origin.nights(), randomNumber() % 3 == 0 ? 1 : 0); },
      [&] { origin.flood(static_cast<int>(randomNumber() % 16) - 12, kDaysKept + 1); },
      [&] { origin.listAgain(randomNumber() % 2 == 0 ? known : randomName()); },
      [&] { origin.forgeManifest([&](Snapshot& snapshot) { snapshot.info = {.id = known, .source = "other"}; }); },
      [&] { origin.misdescribeSegments(); },
      [&] { origin.deleteContents(); },
      [&] {
        origin.rewriteAll();
        forget(origin.repository, {.policy = {{1}}, .source = "home", .force = true});
      }};
  for (uint64_t left = 1 + randomNumber() % 3; left > 0; --left) attacks[randomNumber() % attacks.size()]();
}

// Store calls stall, so that the copy's forget and prune overtake the pull. Returns how it failed.
inline std::optional<Fault> pullBesideUpkeep(Origin& origin, Copy& copy, std::optional<uint64_t> puts_left) {
  Group upkeep;
  bool pulling = true;
  copy.store.before = [&](std::string_view call, const std::string& key) {
    sleepFor((randomNumber() % 40 == 0 ? randomNumber() % 500 : 1) * 1ms);
    if (call == "put" && !key.ends_with(".forgotten") && puts_left && (*puts_left)-- == 0)
      fail(Fault::kUsage, "killed");
  };
  upkeep.spawn([&] {
    while (pulling) {
      tolerate(Fault::kUsage, [&] {
        forget(copy.repository, kPolicy);
        copy.prune(0);
      });
    }
  });
  std::optional<Fault> fault;
  try {
    copy.pull(origin);
  } catch (const Error& error) {
    fault = error.fault();
  }
  pulling = false;
  upkeep.wait();
  copy.store.before = [](auto, auto&) {};
  return fault;
}

}  // namespace sheaf::hostile
