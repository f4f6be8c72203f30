#include <algorithm>
#include <array>
#include <cmath>

#include "base/retry.h"
#include "simfs/churn/churn.h"
#include "simfs/churn/zipf.h"

namespace sheaf::simfs {
namespace {

// A change is some five operations, and each may wait long behind those of a backup.
constexpr size_t kChangesInFlight = 8192;
// Changes that start together share their system calls, which leaves the cores to what is measured.
constexpr Duration kTick = 10ms;
// Moves of directories wait for one another. Those beyond this are left out, or they would hold up all else.
constexpr size_t kDirectoryMovesInFlight = 16;
constexpr size_t kLongWriters = 8;
constexpr size_t kRecentNames = 64;
constexpr size_t kBusyPlaces = 8;
constexpr size_t kEntriesToChooseFrom = 32;
// A change can miss: its object has just gone, or the directory holds nothing that fits.
constexpr int kTriesForOneChange = 20;

enum class Want : uint8_t { kRegular, kNotDirectory, kDirectory, kAny };

bool fits(FileType type, Want want) {
  if (want == Want::kAny) return true;
  if (want == Want::kRegular) return type == FileType::kRegular;
  return (type == FileType::kDirectory) == (want == Want::kDirectory);
}

// It finds its victims by listing directories, so it also finds what earlier runs made and moved.
class Day {
 public:
  Day(User& user, const Generator& generator, uint64_t seed, Spread spread)
      : user_(user), client_(user.client), generator_(generator), spread_(spread), big_(bigDirectory(generator)) {
    std::mt19937_64 dice(seed);
    for (uint64_t& place : busy_places_) place = dice();
  }

  Tally run(Duration duration, double rate, const std::atomic<bool>& stop) {
    end_ = now() + duration;
    Group changes;
    for (size_t writer = 0; writer < kLongWriters; ++writer) changes.spawn([this] { holdFilesOpen(); });
    // Changes start on time however long they take, as those of many users do. A second is made up for at most.
    double due = 0;
    for (Instant last = now(); now() < end_; sleepFor(kTick)) {
      if (stop) end_ = now();
      const Duration passed = now() - last;
      last += passed;
      due = rate > 0 ? std::min(due + rate * toSeconds(passed), rate + 1) : kChangesInFlight;
      for (; due >= 1 && changes.size() < kChangesInFlight; --due) changes.spawn([this] { makeOne(); });
    }
    changes.wait();
    return tally_;
  }

 private:
  struct Kind {
    const char* name;
    unsigned percent;
    Errno (Day::*make)();
    bool moves_directories = false;
  };
  static const std::array<Kind, 17> kKinds;

  void makeOne() {
    const Kind* kind = draw();
    while (kind->moves_directories && directory_moves_ >= kDirectoryMovesInFlight) kind = draw();
    directory_moves_ += kind->moves_directories ? 1 : 0;
    tolerate(Fault::kUnavailable, [&] {
      for (int tries = 0; tries < kTriesForOneChange && now() < end_; ++tries) {
        if ((this->*kind->make)() != 0) continue;
        ++tally_[kind->name];
        return;
      }
    });
    directory_moves_ -= kind->moves_directories ? 1 : 0;
  }

  const Kind* draw() {
    const Kind* kind = kKinds.data();
    for (uint64_t drawn = user_.below(100); drawn >= kind->percent; ++kind) drawn -= kind->percent;
    return kind;
  }

  // The log shows such a writer's open and close, seconds apart, and none of its writes.
  void holdFilesOpen() {
    while (now() < end_) {
      const Instant until = std::min<Instant>(end_, now() + 200ms * (1 + user_.below(25)));
      tolerate(Fault::kUnavailable, [&] {
        writeTo([&](const File& file, uint64_t size) {
          for (; now() < until && append(file, size) == 0; ++tally_["long_open_write"]) sleepFor(200ms);
          return 0;
        });
      });
      sleepFor(10ms);
    }
  }

  Id someDirectory() {
    const uint64_t files = generator_.shape().files;
    if (files == 0) return generator_.root();
    return generator_.name(generator_.directories() + someFile(files)).parent;
  }

  // Four in five are in the busy places, which hold a fiftieth of the files between them.
  uint64_t someFile(uint64_t files) {
    if (spread_ == Spread::kZipf) return drawByZipf(static_cast<double>(user_.below(UINT32_MAX)) / UINT32_MAX, files);
    const uint64_t place = std::min(user_.below(kBusyPlaces), user_.below(kBusyPlaces));
    return user_.chance(80) ? (busy_places_[place] % files + user_.below(files / 400 + 10)) % files
                            : user_.below(files);
  }

  // Sometimes one that this run has made or moved.
  Id destination() {
    const Name& recent = recent_[user_.below(kRecentNames)];
    return recent.entry.type == FileType::kDirectory ? recent.entry.id : someDirectory();
  }

  Errno pickIn(Id directory, Want want, Name& picked) {
    const bool seek = directory == big_ && !client_.settings().opaque_cookies;
    Page page;
    if (const Errno error = client_.list(directory, seek ? user_.below(kEndCookie) : 0, kEntriesToChooseFrom, page)) {
      return error;
    }
    std::erase_if(page.entries, [&](const ListedEntry& e) { return e.entry.id == big_ || !fits(e.entry.type, want); });
    if (page.entries.empty()) return ENOENT;
    ListedEntry& listed = page.entries[user_.below(page.entries.size())];
    picked = {directory, std::move(listed.name), listed.entry};
    return 0;
  }

  // What has just changed tends to change again, which is also what is hardest to back up.
  Errno pick(Want want, Name& picked) {
    picked = recent_[user_.below(kRecentNames)];
    if (picked.entry.id != 0 && fits(picked.entry.type, want) && user_.chance(15)) return 0;
    const Errno error = pickIn(destination(), want, picked);
    return error != 0 ? error : remember(picked);
  }

  Errno remember(Name name) {
    recent_[user_.below(kRecentNames)] = std::move(name);
    return 0;
  }

  Errno writeTo(const std::function<Errno(const File&, uint64_t size)>& write) {
    Name victim;
    if (const Errno error = pick(Want::kRegular, victim)) return error;
    return user_.withFile(victim.entry.id, [&](const File& file) {
      DataState data;
      const Errno error = client_.getData(file, data);
      return error != 0 ? error : write(file, data.size);
    });
  }

  Errno append(const File& file, uint64_t& size) {
    const Bytes bytes = user_.freshBytes();
    return client_.write(file, std::exchange(size, size + bytes.size()), bytes);
  }

  Errno move(const Name& name, Id directory, const Bytes& new_name) {
    const Errno error = client_.rename(name.parent, name.name, directory, new_name);
    return error != 0 ? error : remember({directory, new_name, name.entry});
  }

  // Zero if it could not be made.
  Id make(const Attributes& attributes) {
    const Id directory = destination();
    const Bytes name = user_.freshName();
    File made;
    if (client_.create(directory, name, attributes, false, Access::kRead, made) != 0) return 0;
    remember({directory, name, {made.id, attributes.type}});
    return made.id;
  }

  Errno create() {
    Attributes attributes;
    if (user_.chance(10)) attributes.xattrs = {{"user.origin", user_.freshBytes()}};
    return user_.createFile(destination(), user_.freshName(), attributes);
  }

  Errno createSymlink() {
    return make({.type = FileType::kSymlink, .mode = 0777, .link_target = user_.freshName()}) != 0 ? 0 : ENOENT;
  }

  Errno createDirectory() {
    const uint32_t stripes = user_.chance(5) && client_.cluster().metadata_servers.size() > 1 ? 2 : 0;
    return make({.type = FileType::kDirectory, .mode = 0755, .layout = {.directory_stripes = stripes}}) != 0 ? 0
                                                                                                             : ENOENT;
  }

  Errno overwrite() {
    return writeTo([this](const File& file, uint64_t size) {
      return client_.write(file, user_.below(size / 2 + 1), user_.freshBytes());
    });
  }

  Errno grow() {
    return writeTo([this](const File& file, uint64_t size) { return append(file, size); });
  }

  Errno truncateAndWrite() {
    return writeTo([this](const File& file, uint64_t size) {
      size -= user_.below(std::min<uint64_t>(size, kMiB) + 1);
      const Errno error = client_.truncate(file, size);
      return error != 0 || user_.chance(30) ? error : append(file, size);
    });
  }

  // One write lands on two data servers, one after the other. The file stays sparse, and cheap to keep.
  Errno writeAcrossStripes() {
    constexpr uint64_t kUnit = kStripeAlignment;
    if (striped_file_ == 0 || user_.chance(10)) {
      const Layout layout{.extents = {{2 * kUnit, kUnit, 2}, {UINT64_MAX, kUnit, 2}}};
      striped_file_ = make({.type = FileType::kRegular, .mode = 0640, .layout = layout});
    }
    return user_.withFile(striped_file_, [this](const File& file) {
      const Bytes bytes = user_.freshBytes();
      return client_.write(file, (1 + user_.below(3)) * kUnit - bytes.size() / 2, bytes);
    });
  }

  Errno renameFile() {
    Name name;
    const Errno error = pick(Want::kNotDirectory, name);
    return error != 0 ? error : move(name, user_.chance(40) ? name.parent : destination(), user_.freshName());
  }

  Errno renameOver() {
    Name name;
    Name victim;
    Errno error = pick(Want::kNotDirectory, name);
    if (error == 0) error = pick(Want::kNotDirectory, victim);
    return error != 0 ? error : move(name, victim.parent, victim.name);
  }

  Errno saveOver() {
    Name victim;
    const Errno error = pick(Want::kRegular, victim);
    return error != 0 ? error : user_.saveOver(victim.parent, victim.name);
  }

  // Subtrees of every size move. Most go to a directory with a smaller number, which is no deeper in
  // the computed tree, so that the tree does not turn into a chain.
  Errno renameDirectory() {
    Name name = recent_[user_.below(kRecentNames)];
    const double directories = static_cast<double>(generator_.directories());
    const double spread = static_cast<double>(user_.below(1000)) / 1000;
    const auto parent =
        static_cast<uint64_t>(user_.chance(20) ? std::pow(directories, spread) - 1 : directories * spread / 10);
    if (name.entry.type != FileType::kDirectory) {
      if (const Errno error = pickIn(generator_.entry(parent).id, Want::kDirectory, name)) return error;
    }
    const uint64_t limit = std::min(generator_.directories(), parent + 10);
    return move(name, user_.chance(10) ? destination() : generator_.entry(user_.below(limit)).id, user_.freshName());
  }

  Errno link() {
    Name name;
    const Errno error = pick(Want::kRegular, name);
    return error != 0 ? error : client_.link(name.entry.id, destination(), user_.freshName());
  }

  Errno unlink() {
    Name name;
    const Errno error = pick(Want::kNotDirectory, name);
    return error != 0 ? error : client_.unlink(name.parent, name.name);
  }

  // Its entries move out first, so they outlive their parent.
  Errno removeDirectory() {
    Name name;
    Page page;
    Errno error = pick(Want::kDirectory, name);
    if (error == 0) error = client_.list(name.entry.id, 0, kEntriesToChooseFrom, page);
    if (error != 0 || page.resume != kEndCookie) return ENOTEMPTY;
    for (const ListedEntry& child : page.entries)
      move({name.entry.id, child.name, child.entry}, name.parent, user_.freshName());
    return client_.unlink(name.parent, name.name);
  }

  Errno setAttributes() {
    Name name;
    if (const Errno error = pick(Want::kAny, name)) return error;
    AttributeChange change;
    if (name.entry.type != FileType::kSymlink && user_.chance(40)) {
      change.mode = 0700 | user_.below(0100);
    } else if (user_.chance(50)) {
      change.uid = 2000 + user_.below(1000);
    } else {
      change.mtime = static_cast<int64_t>(user_.below(uint64_t{1} << 31));
      // Setting a time takes two steps, and only the second is logged. This leaves a record if a kill parts them.
      if (const Errno error = client_.setAttributes(name.entry.id, {})) return error;
    }
    return client_.setAttributes(name.entry.id, change);
  }

  Errno setXattr() {
    Name name;
    if (const Errno error = pick(user_.chance(80) ? Want::kRegular : Want::kDirectory, name)) return error;
    if (client_.setXattr(name.entry.id, "user.tag", std::nullopt) == 0) return 0;
    return client_.setXattr(name.entry.id, "user.tag", user_.freshBytes());
  }

  Errno replaceDirectory() {
    Name name;
    if (const Errno error = pick(Want::kDirectory, name)) return error;
    if (const Errno error = move(name, name.parent, user_.freshName())) return error;
    File made;
    return client_.create(name.parent, name.name, {.type = FileType::kDirectory, .mode = 0755}, false, Access::kRead,
                          made);
  }

  User& user_;
  Client& client_;
  const Generator& generator_;
  const Spread spread_;
  const Id big_;
  std::array<uint64_t, kBusyPlaces> busy_places_{};
  std::array<Name, kRecentNames> recent_;
  Id striped_file_ = 0;
  size_t directory_moves_ = 0;
  Instant end_;
  Tally tally_;
};

const std::array<Day::Kind, 17> Day::kKinds = {{
    {"create", 14, &Day::create},
    {"symlink", 1, &Day::createSymlink},
    {"mkdir", 2, &Day::createDirectory},
    {"overwrite", 15, &Day::overwrite},
    {"append", 8, &Day::grow},
    {"truncate", 4, &Day::truncateAndWrite},
    {"write_across_stripes", 2, &Day::writeAcrossStripes},
    {"rename", 12, &Day::renameFile},
    {"rename_over", 2, &Day::renameOver},
    {"save_over", 6, &Day::saveOver},
    {"rename_directory", 3, &Day::renameDirectory, true},
    {"replace_directory", 1, &Day::replaceDirectory, true},
    {"link", 2, &Day::link},
    {"unlink", 14, &Day::unlink},
    {"rmdir", 2, &Day::removeDirectory, true},
    {"attributes", 9, &Day::setAttributes},
    {"xattr", 3, &Day::setXattr},
}};

}  // namespace

Tally churnFor(User& user, const Generator& generator, uint64_t seed, Spread spread, Duration duration, double rate,
               const std::atomic<bool>& stop) {
  return Day(user, generator, seed, spread).run(duration, rate, stop);
}

}  // namespace sheaf::simfs
