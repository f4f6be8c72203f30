#include "store/file_tree.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <memory>

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// A repository holds other people's files, perhaps unencrypted.
constexpr mode_t kFileMode = 0600;
constexpr mode_t kFolderMode = 0700;

// Large objects bypass the page cache (journal/directory-store.md). Small ones are soon read again.
constexpr size_t kDirectFromBytes = 4 * kMiB;
constexpr size_t kDirectWriteBytes = 2 * kMiB;
constexpr size_t kDirectAlignment = 64 * kKiB;

// A read up to this size trusts the caller's figure; a larger one first asks how long the file is.
constexpr uint64_t kTrustedReadBytes = 4 * kMiB;
constexpr size_t kMaxRememberedFolders = 4096;
constexpr auto kDraftLifetime = std::chrono::minutes(10);

void writeAll(int file, ByteView bytes, const std::string& path) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(file, bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) failSystem("cannot write " + path);
    bytes.remove_prefix(std::max<ssize_t>(written, 0));
  }
}

// Returns the tail that is left for the page cache: all of it where the filesystem has no direct I/O.
ByteView writeDirectly(int file, ByteView bytes, const std::string& path) {
  if (bytes.size() < kDirectFromBytes || fcntl(file, F_SETFL, O_DIRECT) != 0) return bytes;
  // Not from the heap, where aligned buffers among the objects left more in gaps than in use.
  size_t mapped = 2 * kDirectWriteBytes;
  void* buffer = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (buffer == MAP_FAILED) failSystem("cannot write " + path);
  const std::shared_ptr<void> mapping(buffer, [mapped](void* start) { munmap(start, mapped); });
  std::align(kDirectWriteBytes, kDirectWriteBytes, buffer, mapped);
  // One huge page is one segment of a request to the disk, where small pages are 512.
  madvise(buffer, kDirectWriteBytes, MADV_HUGEPAGE);
  while (bytes.size() >= kDirectAlignment) {
    const size_t size = std::min(kDirectWriteBytes, bytes.size() / kDirectAlignment * kDirectAlignment);
    std::memcpy(buffer, bytes.data(), size);
    const ssize_t written = ::write(file, buffer, size);
    // EINVAL: this filesystem wants another alignment.
    if (written < 0 && errno != EINTR && errno != EINVAL) failSystem("cannot write " + path);
    bytes.remove_prefix(std::max<ssize_t>(written, 0));
    if (written != static_cast<ssize_t>(size)) break;
  }
  if (fcntl(file, F_SETFL, 0) != 0) failSystem("cannot write " + path);
  return bytes;
}

bool syncPath(const std::string& path) {
  const Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (folder && fsync(folder.get()) == 0) return true;
  if (!isGone()) failSystem("cannot sync " + path);
  return false;
}

// Calls `make(folder, name)`, which sets errno if it fails. Root does so as the folder's owner: what it
// made in its own name would lock a user out of their repository, and a chown afterwards could be cut
// short, or led astray by a link.
template <typename Make>
int makeAsOwner(const std::string& path, const Make& make) {
  if (geteuid() != 0) return make(AT_FDCWD, path.c_str());
  const size_t name = path.rfind('/') + 1;
  const Descriptor folder(::open(path.substr(0, name).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  struct stat status{};
  if (!folder || fstat(folder.get(), &status) != 0) return -1;
  if (status.st_uid == 0) return make(folder.get(), &path[name]);
  // These change the calling thread alone.
  const int group = setfsgid(status.st_gid);
  setfsuid(status.st_uid);
  const int result = make(folder.get(), &path[name]);
  setfsuid(0);
  setfsgid(group);
  return result;
}

// Makes the root and whatever is missing above it. Folders that were there are not ours to sync.
void makeRoot(const fs::path& path, int given_levels) {
  if (::access(path.c_str(), F_OK) == 0) return;
  if (errno == ENOENT && path.has_relative_path()) makeRoot(path.parent_path(), given_levels - 1);
  const bool made = given_levels > 0 ? makeOneFolder(path) : ::mkdir(path.c_str(), kFolderMode) == 0;
  if (!made && errno != EEXIST) failSystem("cannot make " + path.string());
  syncPath(path.parent_path());
}

}  // namespace

std::string parentOf(const std::string& path) {
  const size_t slash = path.rfind('/');
  return slash == std::string::npos ? std::string() : path.substr(0, slash);
}

bool makeOneFolder(const std::string& path) {
  return makeAsOwner(path, [](int folder, const char* name) { return mkdirat(folder, name, kFolderMode); }) == 0;
}

FolderReader::FolderReader(std::string path) : path_(std::move(path)), folder_(opendir(path_.c_str()), closedir) {
  if (!folder_ && !isGone()) failSystem("cannot list " + path_);
}

const char* FolderReader::next() {
  while (folder_) {
    errno = 0;
    const dirent* entry = readdir(folder_.get());
    if (entry == nullptr && errno != 0 && !isGone()) failSystem("cannot list " + path_);
    if (entry == nullptr) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") return entry->d_name;
  }
  return nullptr;
}

FileTree::FileTree(const std::string& root, int given_levels) : given_levels_(given_levels) {
  if (root.empty()) fail(Fault::kUsage, "the name of a directory is empty");
  root_ = fs::absolute(root);
  while (root_.size() > 1 && root_.ends_with('/')) root_.pop_back();
}

bool FileTree::writeFile(const std::string& path, ByteView bytes) const {
  const std::string name = absolute(path);
  const Descriptor file(makeAsOwner(name, [](int folder, const char* last) {
    return openat(folder, last, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kFileMode);
  }));
  if (!file && isGone()) return false;
  if (!file) failSystem("cannot create " + name);
  try {
    writeAll(file.get(), writeDirectly(file.get(), bytes, name), name);
    if (fsync(file.get()) != 0) failSystem("cannot write " + name);
  } catch (const Error&) {
    ::unlink(name.c_str());
    throw;
  }
  return true;
}

std::optional<Bytes> FileTree::readFile(const std::string& path, uint64_t offset, uint64_t size) const {
  const std::string name = absolute(path);
  const Descriptor file(::open(name.c_str(), O_RDONLY | O_CLOEXEC));
  const auto failed = [&name] {
    if (!isGone()) failSystem("cannot read " + name);
    return std::nullopt;
  };
  if (!file) return failed();
  if (size > kTrustedReadBytes || offset > INT64_MAX - kTrustedReadBytes) {
    struct stat status{};
    if (fstat(file.get(), &status) != 0) return failed();
    const auto length = static_cast<uint64_t>(status.st_size);
    size = std::min(size, length - std::min(length, offset));
  }
  Bytes bytes(size, '\0');
  for (size_t filled = 0; filled < bytes.size();) {
    const ssize_t got = pread(file.get(), bytes.data() + filled, size - filled, static_cast<off_t>(offset + filled));
    if (got < 0 && errno != EINTR) return failed();
    if (got == 0) bytes.resize(filled);
    filled += std::max<ssize_t>(got, 0);
  }
  return bytes;
}

void FileTree::removeFile(const std::string& path) const {
  const std::string name = absolute(path);
  if (::unlink(name.c_str()) != 0 && !isGone()) failSystem("cannot remove " + name);
}

void FileTree::makeFolder(const std::string& path, bool may_be_gone) {
  if (const std::lock_guard lock(mutex_); !may_be_gone && durable_folders_.contains(path)) return;
  if (path.empty()) {
    makeRoot(root_, given_levels_);
  } else {
    makeFolder(parentOf(path), may_be_gone);
    const std::string name = absolute(path);
    if (!makeOneFolder(name) && errno != EEXIST) {
      if (isGone()) return;  // The caller's next step fails too, and it asks again.
      failSystem("cannot make " + name);
    }
    // Also if it was there: whoever made it may not have synced it yet.
    if (!path.starts_with(kDrafts)) syncFolder(parentOf(path));
  }
  const std::lock_guard lock(mutex_);
  if (durable_folders_.size() >= kMaxRememberedFolders) durable_folders_.clear();
  durable_folders_.insert(path);
}

bool FileTree::syncFolder(const std::string& path) const { return syncPath(absolute(path)); }

void FileTree::trimFolders(std::string path) const {
  while (!path.empty() && ::rmdir(absolute(path).c_str()) == 0) path = parentOf(path);
}

void FileTree::sweepDrafts(const std::string& token) {
  if (swept_.exchange(true)) return;
  const fs::path drafts = absolute(kDrafts);
  const fs::path doomed = drafts / ("swept-" + token);
  FolderReader reader(drafts);
  while (const char* name = reader.next()) {
    // Others sweep too, and a draft that stays only takes space.
    std::error_code error;
    const auto written = fs::last_write_time(drafts / name, error);
    if (error || fs::file_time_type::clock::now() - written < kDraftLifetime) continue;
    // Renamed first, so that its writer can't commit a folder that is half removed.
    fs::rename(drafts / name, doomed, error);
    fs::remove_all(doomed, error);
  }
}

}  // namespace sheaf
