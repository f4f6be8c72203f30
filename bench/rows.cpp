// What catalog rows cost on one core: rows_bench REPOSITORY takes the rows of the latest snapshot, writes
// them as walkers would, merges them, and reads them back. The repository must not be encrypted.

#include <algorithm>
#include <ctime>
#include <random>

#include "base/fiber.h"
#include "format/catalog.h"
#include "repository/repository.h"
#include "table/buffered_sink.h"
#include "table/reader.h"
#include "table/writer.h"

namespace sheaf {
namespace {

constexpr size_t kFilesInDrain = 80000;
// A walker has so many files in flight, and stays in one part of the tree for about as many.
constexpr size_t kFilesInStretch = 2000;
constexpr size_t kLookups = 2000;

struct File {
  Bytes name_key;
  Bytes name;
  Bytes record_key;
  Bytes record;
  Bytes backlink_key;
};

// Counts what would be requests to a real store.
class CountingStore : public Store {
 public:
  void put(const std::string& key, ByteView bytes) override {
    written += bytes.size();
    inner_->put(key, bytes);
  }
  Bytes get(const std::string& key) override { return inner_->get(key); }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    ++reads;
    read += size;
    return inner_->getRange(key, offset, size);
  }
  uint64_t size(const std::string& key) override { return inner_->size(key); }
  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    inner_->list(folder, visit);
  }
  void remove(const std::vector<std::string>& keys) override { inner_->remove(keys); }
  size_t requestCostBytes() const override { return kMiB; }

  uint64_t reads = 0;
  uint64_t read = 0;
  uint64_t written = 0;

 private:
  std::unique_ptr<Store> inner_ = makeMemoryStore();
};

// In the order of their names' keys.
std::vector<File> loadFiles(const std::string& location) {
  Repository repository(unlockRepository(location, [] { return Bytes(); }));
  SegmentCache cache(repository.store(), repository.sealer(), kGiB);
  const Snapshot snapshot = repository.load(repository.findSnapshot("latest"));
  TableReader names(cache, snapshot.tables.at(kNamesTable));
  TableReader objects(cache, snapshot.tables.at(kObjectsTable));
  std::vector<File> files;
  for (Cursor rows = names.scan({}); rows.row() != nullptr; rows.next()) {
    const Row& row = *rows.row();
    const ObjectId id = decodeName(row.value).id;
    const Place place = parseNameKey(row.key);
    files.push_back({Bytes(row.key), Bytes(row.value), recordKey(id), objects.get(recordKey(id)).value(),
                     backlinkKey(id, place.parent, place.name)});
  }
  return files;
}

class Bench {
 public:
  explicit Bench(std::vector<File> files) : files_(std::move(files)) {}

  void run() {
    const std::vector<File> walked = inWalkOrder();
    measure("sort and write", files_.size(), [&] { write(walked); });
    measure("merge", files_.size(), [&] {
      names_ = merge(names_);
      objects_ = merge(objects_);
    });
    measure("scan", files_.size(), [&] { scan(); });
    measure("cold lookup", kLookups, [&] {
      for (size_t i = 0; i < kLookups; ++i) lookUp(random_() % files_.size(), 1);
    });
    measure("cold listing of 1000", kLookups / 100, [&] {
      for (size_t i = 0; i < kLookups / 100; ++i) lookUp(random_() % files_.size(), 1000);
    });
    for (const size_t stride : {10000, 1000, 100}) {
      std::vector<const File*> wanted(files_.size() / stride);
      for (const File*& file : wanted) file = &files_[random_() % files_.size()];
      std::ranges::sort(wanted, {}, &File::record_key);
      measure(fmt::format("join, 1 in {}", stride), wanted.size(), [&] { join(wanted); });
    }
  }

 private:
  void measure(const std::string& what, size_t count, const std::function<void()>& body) {
    store_.reads = store_.read = store_.written = 0;
    const std::clock_t started = std::clock();
    body();
    const auto each = [&](double amount) { return amount / static_cast<double>(count); };
    fmt::print("{:<22}{:>10.3f} us {:>10.5f} reads {:>11.1f} B read {:>6.1f} B written, for each of {}\n", what,
               each(1e6 * static_cast<double>(std::clock() - started) / CLOCKS_PER_SEC), each(store_.reads),
               each(store_.read), each(store_.written), count);
  }

  std::vector<File> inWalkOrder() {
    std::vector<size_t> starts;
    for (size_t start = 0; start < files_.size(); start += kFilesInStretch) starts.push_back(start);
    std::ranges::shuffle(starts, random_);
    std::vector<File> walked;
    for (const size_t start : starts) {
      std::vector<const File*> stretch;
      for (size_t i = start; i < std::min(start + kFilesInStretch, files_.size()); ++i) stretch.push_back(&files_[i]);
      std::ranges::shuffle(stretch, random_);
      for (const File* file : stretch) walked.push_back(*file);
    }
    return walked;
  }

  void keep(Table& table, const Table& more) {
    table.insert(table.end(), more.begin(), more.end());
    sink_.storeIn(store_);
  }

  void write(const std::vector<File>& walked) {
    RowBuffer names;
    RowBuffer objects;
    for (size_t i = 0; i < walked.size(); ++i) {
      const File& file = walked[i];
      names.add({file.name_key, file.name, 1});
      objects.add({file.record_key, file.record, 1});
      objects.add({file.backlink_key, {}, 1});
      if ((i + 1) % kFilesInDrain != 0 && i + 1 < walked.size()) continue;
      keep(names_, names.drain(sealer_, sink_));
      keep(objects_, objects.drain(sealer_, sink_));
    }
  }

  Table merge(const Table& inputs) {
    SegmentCache cache(store_, sealer_);
    TableReader reader(cache, inputs);
    Table merged;
    for (const KeyRange& range : reader.divideWork({}, pieceWork(cache, inputs), SIZE_MAX)) {
      SegmentWriter writer(sealer_, sink_);
      for (Cursor rows = reader.scanWhole(range, Deletions::kShow); rows.row() != nullptr; rows.next())
        writer.add(*rows.row());
      keep(merged, writer.finish());
    }
    return merged;
  }

  void scan() {
    SegmentCache cache(store_, sealer_);
    TableReader names(cache, names_);
    TableReader objects(cache, objects_);
    size_t count = 0;
    for (Cursor rows = names.scan({}); rows.row() != nullptr; rows.next()) ++count;
    SHEAF_ASSERT(count == files_.size());
    for (Cursor rows = objects.scan({}); rows.row() != nullptr; rows.next()) ++count;
    SHEAF_ASSERT(count > 2 * files_.size());
  }

  // Neighbouring names and their records, with nothing cached.
  void lookUp(size_t first, size_t count) {
    SegmentCache cache(store_, sealer_);
    TableReader names(cache, names_);
    TableReader objects(cache, objects_);
    for (size_t i = first; i < std::min(first + count, files_.size()); ++i) {
      SHEAF_ASSERT(names.get(files_[i].name_key) == files_[i].name);
      SHEAF_ASSERT(objects.get(files_[i].record_key) == files_[i].record);
    }
  }

  void join(const std::vector<const File*>& wanted) {
    SegmentCache cache(store_, sealer_);
    TableReader objects(cache, objects_);
    Cursor rows = objects.scan({});
    for (const File* file : wanted) {
      rows.seek(file->record_key);
      SHEAF_ASSERT(rows.row()->value == file->record);
    }
  }

  std::vector<File> files_;
  std::mt19937_64 random_{1};
  CountingStore store_;
  Sealer sealer_{{Bytes(32, 'k')}};
  BufferedSink sink_;
  Table names_;
  Table objects_;
};

}  // namespace
}  // namespace sheaf

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: rows_bench REPOSITORY\n");
    return 2;
  }
  sheaf::runFibers([&] { sheaf::Bench(sheaf::loadFiles(argv[1])).run(); });
}
