// The bytes of a sample of a snapshot's files.

#include <absl/cleanup/cleanup.h>

#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "simfs/judge/trial.h"

namespace sheaf::simfs {
namespace {

namespace fs = std::filesystem;

// The sample lies on a local disk for a moment. Files that would take it past this are left out.
constexpr uint64_t kMostSampleBytes = 512 * kMiB;

std::optional<Digest> digestOf(const fs::path& path, uint64_t size) {
  std::error_code error;
  if (fs::file_size(path, error) != size || error) return std::nullopt;
  std::ifstream file(path, std::ios::binary);
  Digest digest;
  for (uint64_t offset = 0; offset < size; offset += Digest::kChunkBytes) {
    const Span chunk{offset, std::min(Digest::kChunkBytes, size - offset)};
    Contents contents{{chunk}, Bytes(chunk.size, '\0')};
    if (!file.read(contents.bytes.data(), static_cast<std::streamsize>(chunk.size))) return std::nullopt;
    digest.add(chunk, std::move(contents));
  }
  return digest;
}

// A restore gives the saved modes, which may shut us out.
void openUp(const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (!entry.is_symlink()) fs::permissions(entry, fs::perms::owner_all, fs::perm_options::add);
  }
}

std::vector<const SampledFile*> choose(const Trial& trial, const Sample& sample) {
  std::vector<const SampledFile*> chosen;
  uint64_t bytes = 0;
  for (const auto& [id, file] : sample) {
    if (!file.listed || file.listed->attributes.type != FileType::kRegular || trial.unseen(id)) continue;
    if (file.listed->state != Listed::kOk && file.listed->state != Listed::kOld) continue;
    if (file.listed->attributes.size > (kMostSampleBytes - bytes) / 2) continue;
    bytes += file.listed->attributes.size;
    chosen.push_back(&file);
  }
  return chosen;
}

}  // namespace

uint64_t judgeSample(const Trial& trial, const Testimony& testimony, const std::string& snapshot,
                     const Sample& sample) {
  const std::vector<const SampledFile*> files = choose(trial, sample);
  if (files.empty()) return 0;
  std::string folder = fs::temp_directory_path() / "simfs-judge-XXXXXX";
  if (::mkdtemp(folder.data()) == nullptr) failSystem("cannot make " + folder);
  const absl::Cleanup remove = [&] { fs::remove_all(folder); };
  std::ofstream paths(folder + "/paths", std::ios::binary);
  for (const SampledFile* file : files) paths << file->path << '\0';
  paths.close();
  if (!paths) failSystem("cannot write to " + folder);
  testimony.restore(snapshot, folder + "/paths", folder + "/restored");
  openUp(folder);

  for (const SampledFile* file : files) {
    const Listed& listed = *file->listed;
    const Window window{listed.state == Listed::kOld ? 0 : trial.window.from, trial.window.to};
    const Claim claim{.attributes = listed.attributes,
                      .digest = digestOf(fs::path(folder) / "restored" / file->path, listed.attributes.size),
                      .prefix = trial.prefix(listed.id.low)};
    const std::optional<Objection> objection =
        claim.digest ? trial.examine(listed, window, claim) : Objection{"unrestored", "its bytes did not come back"};
    if (objection) trial.object(listed.id.low, *objection);
  }
  return files.size();
}

}  // namespace sheaf::simfs
