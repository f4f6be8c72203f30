// A trial: lays a snapshot's rows out both ways, with attributes by id and in the name rows, and counts
// the bytes that each stores and the requests that typical work makes of a cold store.

#include <algorithm>
#include <random>

#include "base/codec.h"
#include "cli/command.h"
#include "repository/catalog.h"
#include "table/buffered_sink.h"
#include "table/reader.h"
#include "table/writer.h"

namespace sheaf {
namespace {

class CountingStore : public Store {
 public:
  void put(const std::string& key, ByteView bytes) override { inner_->put(key, bytes); }
  Bytes get(const std::string& key) override { return inner_->get(key); }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    ++reads;
    return inner_->getRange(key, offset, size);
  }
  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    inner_->list(folder, visit);
  }
  void remove(const std::vector<std::string>& keys) override { inner_->remove(keys); }
  size_t requestCostBytes() const override { return 16 * kKiB; }
  uint64_t reads = 0;

 private:
  std::unique_ptr<Store> inner_ = makeMemoryStore();
};

Exit trial(Session& session) {
  Repository& repository = session.repository();
  Sealer& sealer = repository.sealer();
  Snapshot snapshot = repository.load(repository.findSnapshot("latest"));
  SegmentCache source(repository.store(), sealer, 2 * kGiB);
  TableReader names(source, snapshot.tables[kNamesTable]);
  TableReader objects(source, snapshot.tables[kObjectsTable]);
  for (const bool in_names : {false, true}) {
    RowBuffer by_name;
    RowBuffer by_id;
    std::vector<ObjectId> files;
    std::vector<ObjectId> directories;
    for (Cursor rows = names.scan({}); rows.row(); rows.next()) {
      const Row& row = *rows.row();
      const NameRow name = decodeName(row.value);
      const Place place = parseNameKey(row.key);
      const Bytes record = *objects.get(recordKey(name.id));
      (name.type == FileType::kDirectory ? directories : files).push_back(name.id);
      by_name.add({row.key, in_names ? encode(Bytes(row.value)) + record : Bytes(row.value), 1});
      by_id.add({backlinkKey(name.id, place.parent, place.name), {}, 1});
      if (!in_names) by_id.add({recordKey(name.id), record, 1});
    }
    CountingStore store;
    BufferedSink sink;
    const Instant start = now();
    const Table name_table = by_name.drain(sealer, sink);
    const Table id_table = by_id.drain(sealer, sink);
    const auto entries = static_cast<double>(files.size() + directories.size());
    const double writing = toSeconds(now() - start) * 1e6 / entries;
    sink.storeIn(store);
    uint64_t bytes = 0;
    for (const Table* table : {&name_table, &id_table}) {
      for (const Segment& segment : *table) bytes += segment.size;
    }

    std::mt19937_64 random(1);
    const auto readsFor = [&](std::vector<ObjectId> ids, const auto& work) {
      std::ranges::shuffle(ids, random);
      ids.resize(ids.size() / 100);
      std::ranges::sort(ids);
      SegmentCache cache(store, sealer);
      TableReader first(cache, name_table);
      TableReader second(cache, id_table);
      store.reads = 0;
      for (const ObjectId id : ids) work(first, second, id);
      return static_cast<double>(store.reads) / static_cast<double>(ids.size());
    };
    const double listing = readsFor(directories, [&](TableReader& first, TableReader& second, ObjectId id) {
      for (Cursor rows = first.scan(prefixRange(idKey(id))); rows.row() && !in_names; rows.next()) {
        second.get(recordKey(decodeName(rows.row()->value).id));
      }
    });
    const double refreshing = readsFor(files, [&](TableReader& first, TableReader& second, ObjectId id) {
      const Cursor rows = second.scan(prefixRange(idKey(id)));
      if (in_names) first.get(rows.row()->key.substr(kIdBytes + 1));
    });
    fmt::print("{}: {:.1f} bytes and {:.2f} us an entry; {:.2f} reads a listing; {:.2f} reads a changed file\n",
               in_names ? "in names" : "by id", static_cast<double>(bytes) / entries, writing, listing, refreshing);
  }
  return Exit::kComplete;
}

const Command kCommand("layout-trial", "", [](CLI::App&) -> Action { return trial; });

}  // namespace
}  // namespace sheaf
