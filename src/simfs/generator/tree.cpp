// The generator's tree and names. Directory d has the subdirectories d * fanout + 1 and on, and a
// run of consecutive files. A name carries its index among its directory's children.

#include <algorithm>
#include <array>
#include <boost/integer/mod_inverse.hpp>
#include <charconv>

#include "simfs/client/protocol.h"
#include "simfs/generator/mix.h"

namespace sheaf::simfs {
namespace {

constexpr uint64_t kMaxFiles = uint64_t{1} << 42;
constexpr uint32_t kLeastNameBytes = 40;
constexpr ByteView kBigName = "big";

// In each run of kLinkPeriod files, one is a second name for another in a different directory.
constexpr uint64_t kLinkPeriod = 500;
constexpr uint64_t kLinked = 50;
constexpr uint64_t kLink = 350;

// No stem has a digit.
constexpr auto kDirectoryStems = std::to_array<ByteView>(
    {"run", "job_", "case-", "sample", "project_", "exp", "results.", "step", "v", "batch ", "analysis_", "set"});
constexpr auto kFileStems = std::to_array<ByteView>(
    {"out",  "frame_",  "img",         "part-",  "slurm-",    "checkpoint.", "traj_",     "reads_L",
     "mesh", "field_t", "log.",        "rank",   "snapshot_", "data",        "Untitled ", "calibration_run_",
     "IMG_", "tile_x",  "model.ckpt-", "résumé_"});
constexpr auto kOddStems =
    std::to_array<ByteView>({"-rf ", "new\nline ", "\xff\xfe raw ", "測定", ".hidden", "it's \"*\" \\"});
constexpr auto kExtensions = std::to_array<ByteView>(
    {".dat", ".txt", ".h5", ".nc", ".png", ".json", ".out", ".csv", ".fastq.gz", ".py", ".npy", ""});

template <size_t size>
ByteView pick(const std::array<ByteView, size>& words, uint64_t random) {
  return words[static_cast<uint16_t>(random) % size];
}

void check(bool fine, const char* rule) {
  if (!fine) fail(Fault::kUsage, "{}", rule);
}

}  // namespace

Generator::Generator(const Shape& shape) : shape_(shape), key_(mix(shape.seed)) {
  check(shape.metadata_servers - 1 < kMaxServers && shape.data_servers - 1 < kMaxServers,
        "there must be 1 to 256 servers of each kind");
  check(shape.files <= kMaxFiles, "there can be 4 million million files at most");
  check(shape.big_directory_files <= shape.files, "the big directory can't hold more files than there are");
  check(shape.big_directory_stripes - 1 < shape.metadata_servers,
        "the big directory needs at least one stripe, and at most one for each metadata server");
  check(shape.directory_files > 0 && shape.fanout > 0 && shape.fanout <= 1'000'000,
        "directories need at least one file, and a fanout of 1 to a million");
  check(shape.skew_percent <= 100, "the skew is a percentage");
  check(shape.huge_file_bytes <= kMaxFileBytes, "the huge file is too large");
  check(shape.name_bytes == 0 || (shape.name_bytes >= kLeastNameBytes && shape.name_bytes <= kMaxNameBytes),
        "names can be set to 40 to 255 bytes");
  check(shape.xattr_bytes <= kMaxXattrBytes, "an xattr has 64 KiB at most");
  tree_files_ = shape.files - shape.big_directory_files;
  tree_directories_ = std::max<uint64_t>(1, (tree_files_ + shape.directory_files - 1) / shape.directory_files);
}

Id Generator::directoryId(uint64_t directory) const {
  const uint64_t random = draw(Draw::kServer, directory);
  const bool first = directory == 0 || static_cast<uint32_t>(random) % 100 < shape_.skew_percent;
  const uint32_t stripes = directory == tree_directories_ ? shape_.big_directory_stripes : 1;
  return makeId(directory, false, first ? 0 : below(random, shape_.metadata_servers), stripes);
}

// The big directory comes after the tree's, and so do its files.
uint64_t Generator::firstFile(uint64_t directory) const {
  if (directory >= tree_directories_) return directory == tree_directories_ ? tree_files_ : shape_.files;
  const uint64_t random = draw(Draw::kBoundary, directory);
  const uint64_t shift = directory > 0 && random % 8 == 0 ? below(random, shape_.directory_files) : 0;
  return std::min(tree_files_, directory * shape_.directory_files + shift);
}

uint64_t Generator::subdirectories(uint64_t directory) const {
  const uint64_t first = directory * shape_.fanout + 1;
  return first < tree_directories_ ? std::min<uint64_t>(shape_.fanout, tree_directories_ - first) : 0;
}

uint64_t Generator::childCount(Id directory) const {
  const uint64_t number = serialOf(directory);
  const bool holds_big = number == 0 && shape_.big_directory_files > 0;
  return subdirectories(number) + firstFile(number + 1) - firstFile(number) + (holds_big ? 1 : 0);
}

uint64_t Generator::child(Id directory, uint64_t index) const {
  const uint64_t number = serialOf(directory);
  const uint64_t subdirectory_count = subdirectories(number);
  if (index < subdirectory_count) return number * shape_.fanout + 1 + index;
  const uint64_t file = firstFile(number) + index - subdirectory_count;
  return number == 0 && file >= firstFile(1) ? tree_directories_ : directories() + file;
}

// The directory that holds a name, and the name's index there.
std::pair<uint64_t, uint64_t> Generator::placeOf(uint64_t number) const {
  if (number < tree_directories_) return {(number - 1) / shape_.fanout, (number - 1) % shape_.fanout};
  if (number < directories()) return {0, childCount(root()) - 1};
  const uint64_t file = number - directories();
  uint64_t directory = file < tree_files_ ? file / shape_.directory_files : tree_directories_;
  uint64_t first = firstFile(directory);
  if (file < first) first = firstFile(--directory);
  return {directory, subdirectories(directory) + file - first};
}

FileType Generator::typeOf(uint64_t file) const {
  const uint64_t lot = below(draw(Draw::kType, file), 20'000);
  if (lot >= 204 || file == 0 || file % kLinkPeriod == kLinked) return FileType::kRegular;
  constexpr std::array kSpecials{FileType::kFifo, FileType::kSocket, FileType::kCharacter, FileType::kBlock};
  return lot < kSpecials.size() ? kSpecials[lot] : FileType::kSymlink;
}

Entry Generator::entry(uint64_t number) const {
  if (number < directories()) return {directoryId(number), FileType::kDirectory};
  if ((number - directories()) % kLinkPeriod == kLink) number -= kLink - kLinked;
  const auto [directory, index] = placeOf(number);
  const Id parent = directoryId(directory);
  uint32_t server = serverOf(parent);
  if (stripesOf(parent) > 1) server = (server + index % stripesOf(parent)) % shape_.metadata_servers;
  return {makeId(number, false, server), typeOf(number - directories())};
}

std::optional<uint64_t> Generator::secondName(Id id) const {
  const uint64_t number = serialOf(id);
  const bool linked = number >= directories() && (number - directories()) % kLinkPeriod == kLinked;
  if (!linked || number + kLink - kLinked >= names()) return std::nullopt;
  return number + kLink - kLinked;
}

bool Generator::holds(Id id) const { return serialOf(id) < names() && entry(serialOf(id)).id == id; }

void Generator::spell(uint64_t directory, uint64_t number, uint64_t index, Bytes& name) const {
  name.clear();
  if (number == tree_directories_ && number < directories()) {
    name = kBigName;
    return;
  }
  // Most names follow their directory's pattern.
  uint64_t own = draw(Draw::kName, number);
  const uint64_t pattern = own % 4 == 0 ? own >> 8 : draw(Draw::kName, names() + directory);
  const bool is_directory = number < directories();
  if (below(own, 1000) == 0) {
    name += pick(kOddStems, own >> 16);
  } else {
    name += is_directory ? pick(kDirectoryStems, pattern) : pick(kFileStems, pattern);
  }
  std::array<char, 20> digits;
  const size_t length = std::to_chars(digits.data(), digits.data() + digits.size(), index).ptr - digits.data();
  const size_t width = (pattern >> 16) % 6;
  if (length < width) name.append(width - length, '0');
  name.append(digits.data(), length);
  if (!is_directory) name += pick(kExtensions, pattern >> 24);
  for (; name.size() < shape_.name_bytes; own = mix(own + 1)) {
    for (int i = 0; i < 16 && name.size() < shape_.name_bytes; ++i)
      name += static_cast<char>('a' + (own >> 4 * i & 15));
  }
}

Name Generator::name(uint64_t number) const {
  Name name{.entry = entry(number)};
  if (number == 0) return name;
  const auto [directory, index] = placeOf(number);
  name.parent = directoryId(directory);
  spell(directory, number, index, name.name);
  return name;
}

std::optional<uint64_t> Generator::childIndex(Id directory, ByteView name) const {
  const uint64_t number = serialOf(directory);
  if (number >= directories() || directoryId(number) != directory) return std::nullopt;
  const uint64_t count = childCount(directory);
  const uint64_t index = numberIn(name).value_or(count - 1);
  if (index >= count) return std::nullopt;
  Bytes spelt;
  spell(number, child(directory, index), index, spelt);
  return spelt == name ? std::optional(index) : std::nullopt;
}

std::optional<uint64_t> Generator::lookUp(Id directory, ByteView name) const {
  const std::optional<uint64_t> index = childIndex(directory, name);
  return index ? std::optional(child(directory, *index)) : std::nullopt;
}

// Rank r has its cookie somewhere in the r-th of `size_` equal steps. Ranks are mapped to children
// by a multiplication, so that the order of a listing is not that of the ids.
Generator::Listing::Listing(const Generator& generator, Id directory, uint32_t stripe)
    : generator_(generator), directory_(directory), stripe_(stripe) {
  if (wasCreated(directory)) return;
  size_ = (generator.childCount(directory) + stripesOf(directory) - 1 - stripe) / stripesOf(directory);
  if (size_ == 0) return;
  constexpr uint64_t kPrime = UINT64_MAX - 58;
  step_ = (uint64_t{1} << 63) / size_;
  key_ = mix(generator.draw(Draw::kOrder, serialOf(directory)) + stripe);
  factor_ = kPrime % size_;
}

uint64_t Generator::Listing::cookie(uint64_t rank) const { return rank * step_ + below(mix(key_ + rank), step_); }

uint64_t Generator::Listing::firstRankFrom(uint64_t cookie) const {
  if (size_ == 0 || cookie / step_ >= size_) return size_;
  const uint64_t rank = cookie / step_;
  return this->cookie(rank) < cookie ? rank + 1 : rank;
}

uint64_t Generator::Listing::rankOf(uint64_t index) const {
  if (size_ == 1) return 0;
  const uint64_t inverse = boost::integer::mod_inverse<int64_t>(factor_, size_);
  const uint64_t shifted = index / stripesOf(directory_) + size_ - below(key_, size_);
  return static_cast<__uint128_t>(shifted) * inverse % size_;
}

Entry Generator::Listing::at(uint64_t rank, Bytes& name) const {
  const uint64_t place = (static_cast<__uint128_t>(rank) * factor_ + below(key_, size_)) % size_;
  const uint64_t index = place * stripesOf(directory_) + stripe_;
  const uint64_t number = generator_.child(directory_, index);
  generator_.spell(serialOf(directory_), number, index, name);
  return generator_.entry(number);
}

}  // namespace sheaf::simfs
