// What catalog rows cost on one core: rows_bench REPOSITORY takes the rows of the latest snapshot, writes
// them as walkers would, merges them, and reads them back. The repository must not be encrypted.

#include <openssl/evp.h>
#include <rocksdb/env.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <xxhash.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "base/fiber.h"
#include "repository/catalog.h"
#include "repository/repository.h"
#include "table/block.h"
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
  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    inner_->list(folder, visit);
  }
  void remove(const std::vector<std::string>& keys) override { inner_->remove(keys); }
  size_t requestCostBytes() const override { return 256 * kKiB; }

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

// Hash partitions: a key starts with the partition of its id.
void partitionByHash(std::vector<File>& files) {
  for (File& file : files) {
    for (Bytes* key : {&file.name_key, &file.record_key, &file.backlink_key}) {
      key->insert(0, 1, static_cast<char>(XXH3_64bits(key->data(), kIdBytes) % 96));
    }
  }
}

// The same work with RocksDB's table files: in memory, zstd level 1, and with no encryption or stamps.
class RocksTable {
 public:
  RocksTable() {
    rocksdb::BlockBasedTableOptions table;
    table.block_size = 16 * kKiB;
    table.no_block_cache = true;
    options_.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    options_.compression = rocksdb::kZSTD;
    options_.compression_opts.level = 1;
    options_.env = env_.get();
  }

  void add(ByteView key, ByteView value) {
    rows_.push_back({{keyWord(key, 0), keyWord(key, 8), keyWord(key, 16)}, key, value});
  }

  uint64_t drain() {
    std::sort(rows_.begin(), rows_.end());
    rows_.erase(std::unique(rows_.begin(), rows_.end()), rows_.end());
    rocksdb::SstFileWriter writer({}, options_);
    SHEAF_ASSERT(writer.Open(files_.emplace_back("/" + randomName())).ok());
    for (const Entry& row : rows_) SHEAF_ASSERT(writer.Put(row.key, row.value).ok());
    rows_.clear();
    SHEAF_ASSERT(writer.Finish().ok());
    return writer.FileSize();
  }

  void scan(const std::function<void(ByteView, ByteView)>& visit) {
    std::vector<std::unique_ptr<rocksdb::SstFileReader>> readers;
    std::vector<std::unique_ptr<rocksdb::Iterator>> heap;
    for (const std::string& file : files_) {
      SHEAF_ASSERT(readers.emplace_back(new rocksdb::SstFileReader(options_))->Open(file).ok());
      heap.emplace_back(readers.back()->NewIterator({}))->SeekToFirst();
    }
    const auto later = [](const auto& a, const auto& b) { return a->key().compare(b->key()) > 0; };
    std::ranges::make_heap(heap, later);
    while (!heap.empty()) {
      std::ranges::pop_heap(heap, later);
      std::unique_ptr<rocksdb::Iterator> first = std::move(heap.back());
      heap.pop_back();
      do {
        visit(first->key().ToStringView(), first->value().ToStringView());
        first->Next();
      } while (first->Valid() && (heap.empty() || later(heap.front(), first)));
      if (!first->Valid()) continue;
      heap.push_back(std::move(first));
      std::ranges::push_heap(heap, later);
    }
  }

  uint64_t merge() {
    rocksdb::SstFileWriter writer({}, options_);
    SHEAF_ASSERT(writer.Open("/merged").ok());
    Bytes last;
    scan([&](ByteView key, ByteView value) {
      if (key != last) SHEAF_ASSERT(writer.Put(key, value).ok());
      last = key;
    });
    SHEAF_ASSERT(writer.Finish().ok());
    files_ = {"/merged"};
    return writer.FileSize();
  }

 private:
  struct Entry {
    std::array<uint64_t, 3> words;
    ByteView key;
    ByteView value;
    auto operator<=>(const Entry&) const = default;
  };
  std::unique_ptr<rocksdb::Env> env_{rocksdb::NewMemEnv(rocksdb::Env::Default())};
  rocksdb::Options options_;
  std::vector<Entry> rows_;
  std::vector<std::string> files_;
};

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
      std::vector<const File*> wanted;
      for (size_t i = 0; i < files_.size() / stride; ++i) wanted.push_back(&files_[random_() % files_.size()]);
      std::ranges::sort(wanted, {}, &File::record_key);
      measure(fmt::format("join, 1 in {}", stride), wanted.size(), [&] { join(wanted); });
    }
  }

  void runRocks() {
    const std::vector<File> walked = inWalkOrder();
    RocksTable names;
    RocksTable objects;
    measure("sort and write", files_.size(), [&] {
      for (size_t i = 0; i < walked.size(); ++i) {
        names.add(walked[i].name_key, walked[i].name);
        objects.add(walked[i].record_key, walked[i].record);
        objects.add(walked[i].backlink_key, {});
        if ((i + 1) % kFilesInDrain == 0 || i + 1 == walked.size()) store_.written += names.drain() + objects.drain();
      }
    });
    measure("merge", files_.size(), [&] { store_.written += names.merge() + objects.merge(); });
    measure("scan", files_.size(), [&] {
      size_t count = 0;
      for (RocksTable* table : {&names, &objects}) table->scan([&](ByteView, ByteView) { ++count; });
      SHEAF_ASSERT(count > 2 * files_.size());
    });
  }

  // For each MiB of a chunk.
  void runHashes() {
    Bytes chunk = randomBytes(kChunkBytes);
    const auto repeat = [&](const char* name, const std::function<void()>& body) {
      measure(name, 400, [&] {
        for (int i = 0; i < 100; ++i) body();
      });
    };
    repeat("HMAC-SHA-256", [&] { sealer_.digest(chunk); });
    for (const char* name : {"SHA512-256", "BLAKE2b512", "SHA3-256"}) {
      std::array<unsigned char, 64> out{};
      repeat(name, [&] { EVP_Q_digest(nullptr, name, nullptr, chunk.data(), chunk.size(), out.data(), nullptr); });
    }
    repeat("XXH3-128", [&] { chunk[0] = static_cast<char>(XXH3_128bits(chunk.data(), chunk.size()).low64); });
    repeat("seal, random", [&] { store_.written += sealer_.seal("", chunk).size(); });
    for (char& byte : chunk) byte &= 15;
    repeat("seal, 2:1", [&] { store_.written += sealer_.seal("", chunk).size(); });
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
    // As large as in a table of billions of rows.
    for (const KeyRange& range : reader.divideWork({}, 8 * kMiB, SIZE_MAX)) {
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
  if (argc != 3) {
    fmt::print(stderr, "usage: rows_bench REPOSITORY range|hash|rocksdb|hashes\n");
    return 2;
  }
  sheaf::runFibers([&] {
    const std::string mode = argv[2];
    if (mode == "hashes") return sheaf::Bench({}).runHashes();
    std::vector<sheaf::File> files = sheaf::loadFiles(argv[1]);
    if (mode == "hash") sheaf::partitionByHash(files);
    sheaf::Bench bench(std::move(files));
    mode == "rocksdb" ? bench.runRocks() : bench.run();
  });
}
