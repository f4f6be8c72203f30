#include "runner/scratch_tables.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "base/fiber.h"
#include "store/layout.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// It holds RUN.MACHINE.COMMAND for each reader, and RUN.ended for tables that wait for those.
constexpr const char* kMarks = "readers";
constexpr const char* kEnded = "ended";
constexpr auto kLongestReading = 24h;

// What follows the run's id in their names, by that id.
std::map<std::string, std::set<std::string>> listMarks(const fs::path& folder) {
  std::map<std::string, std::set<std::string>> marks;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const size_t dot = name.find('.');
    if (dot != 0 && dot != std::string::npos) marks[name.substr(0, dot)].insert(name.substr(dot + 1));
  }
  return marks;
}

bool isLocked(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  return ::flock(file.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace

ScratchTables::ScratchTables(fs::path directory, const std::string& host)
    : directory_(std::move(directory)), machine_(toHex(host) + '.') {
  if (!directory_.empty()) reader_ = machine_ + randomName();
}

fs::path ScratchTables::markPath(const std::string& run, const std::string& who) const {
  return directory_ / kMarks / (run + '.' + who);
}

Descriptor ScratchTables::mark(const std::string& run, const std::string& who) const {
  std::error_code ignored;
  fs::create_directory(directory_ / kMarks, directory_, ignored);
  return Descriptor(::open(markPath(run, who).c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0660));
}

void ScratchTables::use(const std::string& run) {
  if (directory_.empty() || used_.contains(run)) return;
  ::flock(used_.emplace(run, mark(run, reader_)).first->second.get(), LOCK_EX | LOCK_NB);
}

bool ScratchTables::isAnyReading(const std::string& run, const std::set<std::string>& readers) const {
  std::error_code unknown;
  const fs::file_time_type end = fs::last_write_time(markPath(run, kEnded), unknown);
  const bool is_recent = unknown || fs::file_time_type::clock::now() - end < kLongestReading;
  return std::ranges::any_of(readers, [&](const std::string& reader) {
    return (is_recent && !reader.starts_with(machine_)) || isLocked(markPath(run, reader));
  });
}

// Only what runs put there, as the user may have named a directory that holds other things.
void ScratchTables::removeTables(const std::string& run) const {
  std::error_code ignored;
  for (const ObjectKind& kind : stored::kAll) {
    if (!kind.by_run) continue;
    fs::remove_all(directory_ / kind.prefix / run, ignored);
    fs::remove(directory_ / kind.prefix, ignored);
  }
}

ScratchTables::~ScratchTables() {
  if (directory_.empty() || (used_.empty() && discarded_.empty())) return;
  std::error_code ignored;
  // First, so that of two which end at once, one sees that it is the last.
  for (auto& [run, lock] : used_) {
    lock = {};
    fs::remove(markPath(run, reader_), ignored);
  }
  for (const std::string& run : discarded_) mark(run, kEnded);
  auto marks = listMarks(directory_ / kMarks);
  // A full disk has taken no mark.
  for (const std::string& run : discarded_) marks[run].insert(kEnded);
  for (auto& [run, readers] : marks) {
    if (readers.erase(kEnded) == 0 || isAnyReading(run, readers)) continue;
    removeTables(run);
    for (const std::string& reader : readers) fs::remove(markPath(run, reader), ignored);
    fs::remove(markPath(run, kEnded), ignored);
  }
  fs::remove(directory_ / kMarks, ignored);
}

}  // namespace sheaf
