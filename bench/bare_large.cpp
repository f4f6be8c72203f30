// The least that a backup or a restore of large files must do, with Sheaf's cipher, digest and compressor. It is their
// roofline, and no backup: it has no catalog, its key is fixed, and it takes only a flat folder.
//
//   bare_large backup SOURCE STORE     read, digest, compress, encrypt, write, sync
//   bare_large restore STORE TARGET    read, decrypt, expand, digest, write, sync

#include <fcntl.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>

#include "base/buffer_pool.h"
#include "base/descriptor.h"
#include "base/error.h"
#include "crypto/cipher.h"
#include "crypto/compressor.h"
#include "crypto/digest.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kChunkBytes = 4 * kMiB;
constexpr ByteView kKey = "thirty-two bytes that are no key";

struct Row {
  uint64_t file;
  uint64_t file_size;
  uint64_t offset;
  uint64_t size;
  uint64_t bundle;
  uint64_t place;
  uint64_t stored;
  Cipher::Nonce nonce;
  Cipher::Tag tag;
  std::array<char, kDigestBytes> digest;
};

void require(bool done, const char* what) {
  if (!done) failSystem(what);
}

size_t wholePages(size_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes; }

Descriptor openDirect(const fs::path& path, int flags) {
  Descriptor file(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  require(static_cast<bool>(file), path.c_str());
  ::fcntl(file.get(), F_SETFL, O_DIRECT);
  return file;
}

// What one thread works with.
struct Tools {
  Tools() {
    if (!cipher) cipher = makePortableCipher();
    cipher->setKey(kKey);
  }

  ByteView read(const Descriptor& file, uint64_t offset, size_t size) {
    const ssize_t got = ::pread(file.get(), in.data(), wholePages(size), static_cast<off_t>(offset));
    require(std::cmp_greater_equal(got, size), "read");
    return {in.data(), size};
  }

  std::unique_ptr<Cipher> cipher = makeWideCipher();
  Compressor compressor;
  Buffer in = takePooledBuffer(kLargestPooledBytes);
  Buffer out = takePooledBuffer(kLargestPooledBytes);
};

void write(const Descriptor& file, uint64_t offset, ByteView bytes) {
  const size_t size = wholePages(bytes.size());
  require(std::cmp_equal(::pwrite(file.get(), bytes.data(), size, static_cast<off_t>(offset)), size), "write");
}

// Two for each core, so that one computes while the other waits.
void onAllThreads(const std::function<void(size_t thread)>& body) {
  cpu_set_t cores;
  require(sched_getaffinity(0, sizeof cores, &cores) == 0, "count the cores");
  std::vector<std::jthread> threads(size_t{2} * CPU_COUNT(&cores));
  for (size_t i = 0; i < threads.size(); ++i) threads[i] = std::jthread(body, i);
}

void backUp(const fs::path& source, const fs::path& store) {
  std::vector<Row> rows;
  std::vector<Descriptor> files;
  std::ofstream names(store / "names");
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    const uint64_t size = entry.file_size();
    for (uint64_t at = 0; at < size; at += kChunkBytes)
      rows.push_back({files.size(), size, at, std::min(kChunkBytes, size - at)});
    files.push_back(openDirect(entry.path(), O_RDONLY));
    names << entry.path().filename().string() << '\n';
  }
  std::atomic<size_t> next = 0;
  onAllThreads([&](size_t thread) {
    Tools tools;
    const Descriptor bundle = openDirect(store / std::to_string(thread), O_WRONLY | O_CREAT);
    for (size_t i = next++, place = 0; i < rows.size(); place += wholePages(rows[i].stored), i = next++) {
      Row& row = rows[i];
      ByteView bytes = tools.read(files[row.file], row.offset, row.size);
      blake3(kKey, {bytes}).copy(row.digest.data(), row.digest.size());
      if (const auto packed = tools.compressor.compress(bytes, tools.out.data(), /*hurried=*/false))
        bytes = {tools.out.data(), *packed};
      std::memcpy(row.nonce.data(), &i, sizeof i);
      row.tag = tools.cipher->encrypt({row.nonce, {}, bytes, tools.out.data()});
      std::tie(row.bundle, row.place, row.stored) = std::tuple(thread, place, bytes.size());
      write(bundle, place, {tools.out.data(), row.stored});
    }
    require(::fsync(bundle.get()) == 0, "sync");
  });
  const Descriptor index(::open((store / "rows").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  require(::write(index.get(), rows.data(), rows.size() * sizeof(Row)) >= 0 && ::fsync(index.get()) == 0, "write rows");
}

void restore(const fs::path& store, const fs::path& target) {
  std::vector<Row> rows(fs::file_size(store / "rows") / sizeof(Row));
  std::ifstream(store / "rows")
      .read(reinterpret_cast<char*>(rows.data()), static_cast<std::streamsize>(rows.size() * sizeof(Row)));
  std::vector<Descriptor> files;
  std::ifstream names(store / "names");
  for (std::string name; std::getline(names, name);) files.push_back(openDirect(target / name, O_WRONLY | O_CREAT));
  std::vector<Descriptor> bundles;
  while (fs::exists(store / std::to_string(bundles.size())))
    bundles.push_back(openDirect(store / std::to_string(bundles.size()), O_RDONLY));
  struct statfs kind{};
  require(::statfs(target.c_str(), &kind) == 0, target.c_str());
  for (const Row& row : rows) {
    // On tmpfs that would fill the file on one thread.
    if (row.offset == 0 && kind.f_type != TMPFS_MAGIC)
      ::fallocate(files[row.file].get(), 0, 0, static_cast<off_t>(row.file_size));
  }
  // So the threads work on different files.
  std::ranges::sort(rows, {}, [](const Row& row) { return std::pair(row.offset, row.file); });
  std::atomic<size_t> next = 0;
  onAllThreads([&](size_t /*thread*/) {
    Tools tools;
    for (size_t i = next++; i < rows.size(); i = next++) {
      const Row& row = rows[i];
      ByteView bytes = tools.read(bundles[row.bundle], row.place, row.stored);
      SHEAF_ASSERT(tools.cipher->decrypt({row.nonce, {}, bytes, tools.in.data()}, row.tag));
      if (row.stored < row.size) {
        tools.compressor.decompress(bytes, kChunkBytes, [&](size_t /*size*/) { return tools.out.data(); });
        bytes = {tools.out.data(), row.size};
      }
      SHEAF_ASSERT(blake3(kKey, {bytes}) == ByteView(row.digest.data(), row.digest.size()));
      write(files[row.file], row.offset, bytes);
      if (row.size % kPageBytes != 0)
        require(::ftruncate(files[row.file].get(), static_cast<off_t>(row.file_size)) == 0, "truncate");
    }
  });
  for (const Descriptor& file : files) require(::fsync(file.get()) == 0, "sync");
}

}  // namespace
}  // namespace sheaf

int main(int count, char** arguments) try {
  const std::string_view verb = count == 4 ? arguments[1] : "";
  if (verb != "backup" && verb != "restore") {
    fmt::print(stderr, "usage: bare_large backup SOURCE STORE | restore STORE TARGET\n");
    return 2;
  }
  std::filesystem::create_directories(arguments[3]);
  (verb == "backup" ? sheaf::backUp : sheaf::restore)(arguments[2], arguments[3]);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
