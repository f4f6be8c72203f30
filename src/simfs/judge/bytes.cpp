// The bytes of a sample of a snapshot's files.

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/descriptor.h"
#include "base/error.h"
#include "simfs/judge/trial.h"

namespace sheaf::simfs {
namespace {

namespace fs = std::filesystem;

// The sample lies on a local disk for a moment. Files that would take it past this are left out.
constexpr uint64_t kMostSampleBytes = 512 * kMiB;

// Name by name, since the path may be longer than the kernel takes.
Descriptor openBelow(const std::string& folder, const fs::path& path) {
  Descriptor at(::open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  for (const fs::path& name : path)
    at = Descriptor(::openat(at.get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  return at;
}

std::optional<Digest> digestOf(const Descriptor& file, uint64_t size) {
  struct stat status{};
  if (::fstat(file.get(), &status) != 0 || std::cmp_not_equal(status.st_size, size)) return std::nullopt;
  Digest digest;
  for (uint64_t offset = 0; offset < size; offset += Digest::kChunkBytes) {
    const Span chunk{offset, std::min(Digest::kChunkBytes, size - offset)};
    Contents contents{{chunk}, Bytes(chunk.size, '\0')};
    if (std::cmp_not_equal(::read(file.get(), contents.bytes.data(), chunk.size), chunk.size)) return std::nullopt;
    digest.add(chunk, contents);
  }
  return digest;
}

// chmod and rm go to any depth, which the C++ library does not.
void runTool(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  pid_t child = 0;
  if (::posix_spawnp(&child, arguments[0], nullptr, nullptr, arguments.data(), environ) == 0)
    TEMP_FAILURE_RETRY(::waitpid(child, nullptr, 0));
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
  const absl::Cleanup remove = [&] { runTool({"rm", "-rf", "--", folder}); };
  std::ofstream paths(folder + "/paths", std::ios::binary);
  for (const SampledFile* file : files) paths << file->path << '\0';
  paths.close();
  if (!paths) failSystem("cannot write to " + folder);
  testimony.restore(snapshot, folder + "/paths", folder + "/restored");
  // A restore gives the saved modes, which may shut us out.
  runTool({"chmod", "-R", "u+rwx", "--", folder});

  for (const SampledFile* file : files) {
    const Listed& listed = *file->listed;
    const Window window{listed.state == Listed::kOld ? 0 : trial.window.from, trial.window.to};
    const Claim claim{.attributes = listed.attributes,
                      .digest = digestOf(openBelow(folder + "/restored", file->path), listed.attributes.size),
                      .prefix = trial.prefix(listed.id.low)};
    const std::optional<Objection> objection =
        claim.digest ? trial.examine(listed, window, claim) : Objection{"unrestored", "its bytes did not come back"};
    if (objection) trial.object(listed.id.low, *objection);
  }
  return files.size();
}

}  // namespace sheaf::simfs
