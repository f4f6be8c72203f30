#pragma once

#include "backup/run/filter.h"
#include "backup/run/handover.h"
#include "engine/local.h"
#include "engine/run.h"
#include "repository/bundles.h"
#include "repository/content_digest.h"
#include "repository/joined_bundle.h"
#include "repository/sealed_object.h"
#include "table/fixture.h"
#include "upkeep/check/records.h"
#include "upkeep/copy/copy.h"
#include "upkeep/forget/forget.h"
#include "upkeep/prune/prune.h"

namespace sheaf {

// The start of the keys of joined bundles.
inline const std::string kJoined = "packs/ffffffff";

// A memory ledger that can answer as an empty one would, and fail.
class WatchedLedger final : public Ledger {
 public:
  Value get(const std::string& key) override { return forgets() ? Value() : inner_->get(key); }
  std::map<std::string, Value> list(const std::string& folder) override {
    return forgets() ? std::map<std::string, Value>() : inner_->list(folder);
  }
  std::optional<Version> swap(const std::string& key, Version expected, ByteView bytes) override {
    before_write();
    return inner_->swap(key, expected, bytes);
  }
  void remove(const std::string& key) override {
    before_write();
    inner_->remove(key);
  }

  std::function<bool()> forgets = [] { return false; };
  std::function<void()> before_write = [] {};

 private:
  std::unique_ptr<Ledger> inner_ = makeMemoryLedger();
};

// A repository with made-up nights of one flat directory, and what each snapshot must hold.
class Site {
 public:
  using Files = std::map<uint64_t, Bytes>;
  static constexpr ObjectId kRoot{1, 0};
  static constexpr uint64_t kFilesInPack = 25;

  Site() { rebuildRunNames(workspace); }

  static Bytes nameOf(uint64_t file) { return std::to_string(file); }

  // A row of the next snapshot.
  void put(TableId table, ByteView key, ByteView value, bool deleted = false) {
    rows_[table].add({key, value, next_.stamp + 1, deleted});
  }

  void write(uint64_t file, size_t size) {
    const ObjectId id{2, file};
    const Bytes& bytes = files_[file] = randomBytes(size);
    ObjectRecord record{{.type = FileType::kRegular, .size = size}, ObjectRecord::kWhole};
    record.content = contents_->add(bytes);
    if (size >= 2 * kKiB) record.digest = digestOf(repository.sealer(), {}, bytes);
    if (file % kFilesInPack == kFilesInPack - 1) contents_->flush();
    put(kObjectsTable, recordKey(id), encodeRecord(record));
    put(kObjectsTable, backlinkKey(id, kRoot, nameOf(file)), {});
    put(kNamesTable, nameKey(kRoot, nameOf(file)), encodeName({id, FileType::kRegular}));
  }

  void remove(uint64_t file) {
    files_.erase(file);
    put(kObjectsTable, recordKey({2, file}), {}, true);
    put(kObjectsTable, backlinkKey({2, file}, kRoot, nameOf(file)), {}, true);
    put(kNamesTable, nameKey(kRoot, nameOf(file)), {}, true);
  }

  // Stores the next snapshot's objects.
  SnapshotInfo stage(Verdict verdict = Verdict::kComplete) {
    put(kObjectsTable, recordKey(kRoot), encodeRecord({{.type = FileType::kDirectory}}));
    put(kObjectsTable, listedKey(kRoot, 0, UINT64_MAX), {});
    contents_->flush();
    for (auto& [table, rows] : rows_) addTables(next_.tables, {{table, rows.drain(repository.sealer(), *sink_)}});
    bundled.value_or(randomNumber() % 2 == 0) ? storeBundled() : sink_->storeIn(store);
    next_.root = kRoot;
    ++next_.stamp;
    writeHandover({.identity = filesystem, .rules = describeRules({})}, next_);
    next_.info = {.id = run,
                  .source = "home",
                  .sequence = next_.stamp,
                  .verdict = verdict,
                  .files = files_.size(),
                  .directories = directories};
    if (amend) std::exchange(amend, {})(next_);
    saved[run] = files_;
    return repository.stageManifest(next_);
  }

  void startRun(const std::string& id) {
    run = id;
    sink_.emplace(run);
    contents_.emplace(repository.sealer(), *sink_);
  }

  std::string publish(Verdict verdict = Verdict::kComplete) {
    const SnapshotInfo info = stage(verdict);
    repository.publish(info);
    startRun(randomName());
    return info.id;
  }

  void changeSome(uint64_t files) {
    const uint64_t stride = 1 + randomNumber() % 4;
    for (uint64_t file = randomNumber() % files; file < files; file += stride) {
      randomNumber() % 8 == 0 ? remove(file) : write(file, randomNumber() % 40 == 0 ? 600000 : randomNumber() % 3000);
    }
  }

  void flipWithTwin(const std::string& key, size_t offset) {
    store.flip(key, offset);
    if (hasTwin(key)) store.flip(twinKey(key), offset);
  }

  void keepLast(uint64_t count) { forget(repository, {.policy = {{count}}, .force = true}); }

  template <typename Parameters>
  Stage runProgram(decltype(makePrune) make, const Parameters& parameters) {
    Services services{randomName(), repository.sealer(), scratch_cache};
    return runLocally(*make(repository, encode(parameters), services), {}, services, *scratch);
  }
  Stage prune(uint32_t percent = 15) { return runProgram(makePrune, PruneParameters{percent}); }

  // As the engine does it: no other run of the name starts before conclude() has returned. One that fails is given up.
  Counters pull(Site& origin) {
    SegmentCache cache(store, repository.sealer());
    Services services{openRun(workspace, kCopyKind, kCopyKind, {}).id, repository.sealer(), cache};
    const auto program =
        makeCopyFrom(origin.repository, repository, encode(CopyParameters{.guards = guards}), services);
    Counters counters;
    std::exception_ptr failure;
    try {
      counters = runLocally(*program, {}, services, store).counters;
    } catch (const Error&) {
      failure = std::current_exception();
    }
    abortRun(workspace, kCopyKind);
    saved = origin.saved;
    if (failure) std::rethrow_exception(failure);
    return counters;
  }

  std::vector<Problem> check(uint64_t read_size = kRingSize) {
    std::vector<Problem> problems;
    CheckFindings(repository, scratch_cache, runProgram(makeCheck, CheckParameters{0, read_size}).state)
        .forEachProblem([&](const Problem& problem) { problems.push_back(problem); });
    return problems;
  }

  std::vector<Problem> problemsOfRecords(check::Repair repair = check::Repair::kNo) {
    std::vector<Problem> problems;
    CheckFindings findings(repository, scratch_cache, runProgram(makeCheck, CheckParameters()).state);
    checkRecords(repository, findings, [&](const Problem& problem) { problems.push_back(problem); }, repair);
    return problems;
  }

  std::map<uint64_t, ContentRef> contentsOf(const SnapshotInfo& info) {
    SegmentCache cache(store, repository.sealer());
    TableReader objects(cache, repository.load(info).tables.at(kObjectsTable));
    std::map<uint64_t, ContentRef> files;
    for (Cursor rows = objects.scan({idKey({2, 0})}); rows.row() != nullptr; rows.next()) {
      const ObjectKey key = parseObjectKey(rows.row()->key);
      if (key.part == ObjectPart::kRecord) files[key.id.low] = decodeRecord(rows.row()->value).content;
    }
    return files;
  }

  Files read(const SnapshotInfo& info) {
    ContentReader contents(store, repository.sealer());
    Files files;
    for (const auto& [file, content] : contentsOf(info)) files[file] = contents.read(content);
    return files;
  }

  std::vector<std::string> joinedBundles() {
    std::vector<std::string> keys = listKeys(store, "packs/");
    std::erase_if(keys, std::not_fn(isJoinedBundle));
    return keys;
  }

  void expectAllRestore() {
    for (const SnapshotInfo& info : repository.snapshots()) EXPECT_TRUE(read(info) == saved.at(info.id));
  }

  void expectLittleWaste() {
    std::set<ByteView> live;
    for (const SnapshotInfo& info : repository.snapshots()) {
      for (const auto& [file, bytes] : saved.at(info.id)) live.insert(bytes);
    }
    uint64_t size = 0;
    for (const ByteView bytes : live) size += bytes.size();
    EXPECT_LT(store.sizeOf("packs/") + store.sizeOf("moved/"), size * 1.2 + 20000);
  }

  WatchedStore store;
  std::unique_ptr<WatchedLedger> ledger = std::make_unique<WatchedLedger>();
  Repository repository{store, *ledger, testKey()};
  Workspace workspace{store, *ledger, repository.sealer()};
  std::unique_ptr<Store> scratch = makeMemoryStore();
  SegmentCache scratch_cache{*scratch, repository.sealer()};
  std::map<std::string, Files> saved;
  std::string run = randomName();
  Bytes filesystem;
  CopyGuards guards;
  std::function<void(Snapshot&)> amend;  // the next snapshot
  std::optional<bool> bundled;           // unset: each night at random
  uint64_t directories = 0;              // that a test has put

 private:
  void storeBundled() {
    const std::unique_ptr<Store> loose = makeMemoryStore();
    sink_->storeIn(*loose);
    Bytes bundle;
    std::vector<BundledPack> packs;
    for (const std::string& key : listKeys(*loose, "")) {
      const Bytes bytes = loose->get(key);
      if (!parsePackKey(key)) {
        store.put(key, bytes);
        continue;
      }
      packs.push_back({key, bundle.size(), bytes.substr(0, kPackHeaderBytes)});
      bundle += bytes;
    }
    if (packs.empty()) return;
    const std::string key = newBundleKey(run);
    store.put(key, bundle);
    RowBuffer rows;
    for (const BundledPack& pack : packs) {
      const auto [name, place] = packPlaceRow(repository.sealer(), key, bundle.size(), pack);
      rows.add({name, place});
    }
    const Table places = rows.drain(repository.sealer(), *sink_);
    sink_->storeIn(store);
    storePackTable(store, repository.sealer(), run, places);
  }

  std::optional<BufferedSink> sink_{std::in_place, run};
  std::optional<ContentWriter> contents_{std::in_place, repository.sealer(), *sink_};
  std::map<TableId, RowBuffer> rows_;
  Snapshot next_;
  Files files_;
};

}  // namespace sheaf
