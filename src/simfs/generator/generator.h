#pragma once

// The namespace that a filesystem starts with, computed from a seed. Every call takes constant time.

#include "simfs/client/types.h"

namespace sheaf::simfs {

enum class Sizes : uint8_t {
  kReal,   // 90% under 64 KiB, and a tail that makes the mean 2.5 MB
  kSmall,  // log-normal with a median of 4 KiB, at most 1 MiB
  kTiny,   // 0 to 256 bytes
  kLarge,  // up to 6 GiB, mostly sparse, with layouts of several extents
};

enum class Filling : uint8_t {
  kHalf,    // lines of which half is random: they compress about 2:1
  kFloats,  // a noisy field of float64, which compresses about 1.1:1, and slowly
  kRandom,
};

struct Shape {
  uint64_t seed = 1;
  uint32_t metadata_servers = 1;
  uint32_t data_servers = 1;
  uint64_t files = 0;  // names of anything but directories; with none there is only the root
  Sizes sizes = Sizes::kSmall;
  uint64_t big_directory_files = 0;  // how many of them are in /big
  uint32_t big_directory_stripes = 1;
  uint32_t directory_files = 10;  // in most other directories
  uint32_t fanout = 10;           // subdirectories of a directory that has any
  uint32_t skew_percent = 0;      // of directories that are put on server 0 before the rest are spread
  uint64_t huge_file_bytes = 0;   // if set, the size of the first file
  uint32_t name_bytes = 0;        // if set, the length of every name
  uint32_t xattr_bytes = 0;       // if set, every regular file has an xattr of this size
  Filling filling = Filling::kHalf;
  bool operator==(const Shape&) const = default;
};

struct Name {
  Id parent = 0;
  Bytes name;
  Entry entry;
};

class Generator {
 public:
  // Throws Error(kUsage) for a shape that makes no sense.
  explicit Generator(const Shape& shape);

  const Shape& shape() const { return shape_; }
  Id root() const { return directoryId(0); }
  uint64_t directories() const { return tree_directories_ + (shape_.big_directory_files > 0 ? 1 : 0); }

  // Names are numbered from 0, the root, which has no parent and an empty name. Directories come
  // first, each after its parent. An object's first name has the number serialOf(id).
  uint64_t names() const { return directories() + shape_.files; }
  Name name(uint64_t number) const;
  Entry entry(uint64_t number) const;
  // The number of a hard-linked file's other name.
  std::optional<uint64_t> secondName(Id id) const;
  // The number of this name, if it is one that the filesystem started with.
  std::optional<uint64_t> lookUp(Id directory, ByteView name) const;

  // Whether the filesystem started with this object. The calls below need that.
  bool holds(Id id) const;
  // A directory's entries, as numbers of names.
  uint64_t childCount(Id directory) const;
  uint64_t child(Id directory, uint64_t index) const;
  // Whole, as Client::stat() gives them.
  Attributes attributes(Id id) const;
  // What a metadata server tells. It reuses the memory of `inode`.
  void describe(Id id, Inode& inode) const;

  // Of a regular file.
  uint64_t size(Id id) const;
  // The first run of data at or after `offset`, cut to start there. Empty if there is none.
  Span nextData(Id id, uint64_t offset) const;
  // The bytes of a range that lies within a run of data.
  void fill(Id id, Span range, char* out) const;
  Contents contents(Id id, Span range) const;

  // One stripe of a directory in the order of its cookies.
  class Listing {
   public:
    Listing(const Generator& generator, Id directory, uint32_t stripe);
    uint64_t size() const { return size_; }
    uint64_t cookie(uint64_t rank) const;
    uint64_t firstRankFrom(uint64_t cookie) const;
    // Of the child with this index, which must be in this stripe.
    uint64_t rankOf(uint64_t index) const;
    // Fills the name.
    Entry at(uint64_t rank, Bytes& name) const;

   private:
    const Generator& generator_;
    Id directory_;
    uint32_t stripe_;
    uint64_t size_ = 0;
    uint64_t step_ = 0;
    uint64_t key_ = 0;
    uint64_t factor_ = 1;
  };
  // The index among its directory's children of a name that lookUp() finds.
  std::optional<uint64_t> childIndex(Id directory, ByteView name) const;

 private:
  enum class Draw : uint8_t;

  uint64_t draw(Draw what, uint64_t number) const;
  Id directoryId(uint64_t directory) const;
  uint64_t firstFile(uint64_t directory) const;
  uint64_t subdirectories(uint64_t directory) const;
  std::pair<uint64_t, uint64_t> placeOf(uint64_t number) const;
  FileType typeOf(uint64_t file) const;
  void spell(uint64_t directory, uint64_t number, uint64_t index, Bytes& name) const;
  void layOut(Id id, Layout& layout) const;
  uint64_t holePeriod(Id id, uint64_t size) const;
  uint32_t noteBytes(uint64_t number, FileType type) const;

  Shape shape_;
  uint64_t key_ = 0;
  uint64_t tree_files_ = 0;
  uint64_t tree_directories_ = 1;
};

}  // namespace sheaf::simfs
