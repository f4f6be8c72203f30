#include "source/posix/holes.h"

#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <span>

#include "source/versions/versions.h"

namespace sheaf::posix {
namespace {

constexpr uint64_t kBlock = 4 * kKiB;
// Blocks also hold xattrs, and the map of the data. This much is allowed for each stretch.
constexpr uint64_t kBookkeeping = 64 * kKiB;
constexpr uint64_t kDataPerBookkeepingByte = 64;
// But only where it is dear to find out: a spare block of 4 KiB has up to 256 MiB of holes read.
constexpr uint64_t kHolesReadPerSpareByte = 65536;
// Anybody can reserve a few blocks in a file of petabytes, which no night could read.
constexpr uint64_t kMostHolesRead = 16 * kGiB;
constexpr uint64_t kMostHolesReadPerByteOfBlocks = 64;
// On a server each costs two requests, for which so many bytes of the holes could be read instead.
constexpr uint64_t kHolesPerRemoteStretch = 256 * kKiB;
constexpr uint64_t kLeastRemoteStretches = 16;
constexpr uint64_t kMostRemoteStretches = 16384;
// tmpfs counts what is only reserved, and has no map that tells.
constexpr uint64_t kMostHolesReadInMemory = kGiB;
constexpr size_t kFilesRemembered = 1024;

uint64_t seek(const Node& file, uint64_t offset, int whence) {
  const off_t found = ::lseek(file.fd(), static_cast<off_t>(offset), whence);
  noteAnswer();
  return static_cast<uint64_t>(found);
}

// Nothing if a seek is refused or makes no sense. It stops once all blocks are accounted for.
std::optional<HoleSurvey> surveyOf(const Node& file, const Status& status, uint64_t most_stretches) {
  HoleSurvey survey{.size = status.stx_size, .allocated = status.stx_blocks * 512};
  for (uint64_t at = 0; at < survey.size && survey.data < survey.allocated;) {
    const uint64_t start = seek(file, at, SEEK_DATA);
    if (start == UINT64_MAX && errno == ENXIO) break;
    if (start < at || start >= survey.size) return std::nullopt;
    // What it has found so far then excuses nothing.
    if (++survey.stretches > most_stretches) return HoleSurvey{survey.size, survey.allocated};
    at = seek(file, start, SEEK_HOLE);
    if (at <= start || at == UINT64_MAX) return std::nullopt;
    survey.data += (std::min(at, survey.size) - start + kBlock - 1) / kBlock * kBlock;
  }
  return survey;
}

// A disk counts the blocks that are only reserved, as by fallocate. Its map of extents tells those from the written
// ones, of which none may lie in a hole.
bool extentsAgree(const Node& file, uint64_t size) {
  constexpr uint32_t kAtOnce = 128;
  alignas(fiemap) char room[sizeof(fiemap) + kAtOnce * sizeof(fiemap_extent)]{};
  auto* map = reinterpret_cast<fiemap*>(room);
  // A seek for a hole passes all extents of a stretch, so there is only one for each.
  uint64_t end_of_data = 0;
  for (uint64_t at = 0; at < size;) {
    map->fm_start = at;
    map->fm_length = size - at;
    map->fm_extent_count = kAtOnce;
    if (::ioctl(file.fd(), FS_IOC_FIEMAP, map) != 0) return false;
    noteAnswer();
    if (map->fm_mapped_extents == 0) break;
    for (const fiemap_extent& extent : std::span(&map->fm_extents[0], map->fm_mapped_extents)) {
      at = std::min<uint64_t>(extent.fe_logical + extent.fe_length, size);
      if ((extent.fe_flags & FIEMAP_EXTENT_UNWRITTEN) != 0 || at <= end_of_data) continue;
      const uint64_t start = extent.fe_logical;
      end_of_data = seek(file, start, SEEK_HOLE);
      if (seek(file, start, SEEK_DATA) != start || end_of_data < at || end_of_data == UINT64_MAX) return false;
    }
    if (at <= map->fm_start) return false;
  }
  return true;
}

uint64_t mostStretches(const Status& status, const Traits& traits) {
  if (traits.local) return UINT64_MAX;
  const uint64_t holes = status.stx_size - std::min<uint64_t>(status.stx_size, status.stx_blocks * 512);
  return std::clamp(holes / kHolesPerRemoteStretch, kLeastRemoteStretches, kMostRemoteStretches);
}

bool examine(const Node& file, const Status& status, const Traits& traits) {
  if (traits.has_bare_clones && status.stx_blocks == 0) return false;
  const std::optional<HoleSurvey> survey = surveyOf(file, status, mostStretches(status, traits));
  if (!survey) return false;
  if (blocksAgree(*survey)) return true;
  if (traits.in_memory) return survey->size > survey->allocated + kMostHolesReadInMemory;
  return traits.local && extentsAgree(file, survey->size);
}

// Each chunk of a large file asks, and a survey takes in the whole file.
bool areProved(const Node& file, const Status& status, const Traits& traits) {
  using Key = std::tuple<uint64_t, uint64_t, uint64_t>;
  static std::mutex mutex;
  static auto& answers = *new std::map<Key, bool>;  // a thread may be here as the process ends
  const Key key{status.stx_mnt_id, versionOf(status), status.stx_blocks};
  std::unique_lock lock(mutex);
  if (const auto known = answers.find(key); known != answers.end()) return known->second;
  lock.unlock();
  const bool believed = examine(file, status, traits);
  lock.lock();
  if (answers.size() >= kFilesRemembered) answers.clear();
  return answers[key] = believed;
}

bool areTooLargeToRead(const Status& status) {
  return status.stx_size > kMostHolesRead &&
         (status.stx_size - kMostHolesRead) / kMostHolesReadPerByteOfBlocks > status.stx_blocks * 512;
}

}  // namespace

bool blocksAgree(const HoleSurvey& survey) {
  const uint64_t spare = survey.allocated - std::min(survey.data, survey.allocated);
  const uint64_t holes = survey.size - std::min(survey.data, survey.size);
  const uint64_t bookkeeping = kBlock - 1 + survey.stretches * kBookkeeping + survey.data / kDataPerBookkeepingByte;
  return spare <= std::min(bookkeeping, holes / kHolesReadPerSpareByte);
}

bool maySkipHoles(const Node& file, const Status& status, const Traits& traits) {
  return areTooLargeToRead(status) || areProved(file, status, traits);
}

bool hasUnprovedHoles(const Node& file, const Status& status, const Traits& traits) {
  // Where seeking is refused or finds no hole, none is skipped.
  return areTooLargeToRead(status) && (nextData(file, 0) > 0 || seek(file, 0, SEEK_HOLE) < status.stx_size) &&
         !areProved(file, status, traits);
}

}  // namespace sheaf::posix
