#pragma once

// The census: what each selected name of the target held before an overwriting restore changed anything.
//
// A stamp shows a change only if it comes from a clock that agrees with the restore's. Two looks that differ show one
// whatever the clocks did. The census lies in the target, so it serves every attempt and every restore that shares the
// beginning. It is a hash table of 16 bytes for each name, in files of a few KiB (journal/the-census.md). A target
// that is short of room gets none, and then only the run that has taken it has it.

#include <map>
#include <set>

#include "restore/staging.h"

namespace sheaf::restoring {

struct CensusEntry {
  static constexpr size_t kKeyBytes = 8;

  // A file as it looks, or which directory it is.
  static CensusEntry ofName(ObjectId directory, ByteView name, const TargetObject& holder, const Attributes& status);
  static CensusEntry ofFreeName(ObjectId directory, ByteView name);
  // That the stamps showed a directory to have had this name since the beginning.
  static CensusEntry ofPlace(ObjectId parent, ByteView name, const TargetObject& directory);
  // A directory, or a file with several names, as it looks.
  static CensusEntry ofObject(const TargetObject& object, const Attributes& status);
  // For a holder that may have come between the beginning and the look.
  void doubt();

  Bytes key;
  Bytes value;  // its first half leaves the ctime out
};

// The entries whose keys start with the same `bits` bits, in order.
struct CensusPage {
  static uint32_t bitsFor(uint64_t entries);
  static CensusPage of(ByteView key, uint32_t bits);
  // Empty beyond the last page.
  Bytes firstKey() const;

  uint32_t bits = 0;
  uint64_t number = 0;
};

// All that one restore's attempts have seen, and those whose beginning it shares. Calls throw TargetError.
class Census {
 public:
  // Of several, the greatest counts.
  enum Finding : uint8_t {
    kUncounted,  // no look has been, or can be, taken
    kAbsent,     // its directory was not there, or the look has failed
    kDoubted,
    kSame,
    kSameButCtime,
    kOther,
  };

  // The arguments must outlive it. A restore that has no staging areas keeps its entries in `unwritten`.
  Census(Staging& own, ByteView snapshot, std::set<Bytes>* unwritten);
  void share(Staging& other) { stagings_.push_back(&other); }
  // For one that is not in the target. `get` gives the value of a key.
  void keepElsewhere(std::function<std::optional<Bytes>(ByteView)> get) { elsewhere_ = std::move(get); }

  Finding find(const CensusEntry& now);

  // It goes to a data server that has shown its clock, if there are such. False if there is no room.
  bool write(Area area, CensusPage page, const Bytes& entries, const Clocks& clocks);
  // Once all pages are durable. No later attempt with this snapshot takes another, unless it is kept elsewhere.
  void noteWhole() { elsewhere_ ? own().removeCensus() : addNote(whole_); }
  bool isWhole() { return hasNote(whole_); }
  // That this user may not look into some directory, before the restore has opened it.
  void noteGap();

 private:
  struct Volume {
    std::unique_ptr<TargetObject> directory;
    uint32_t bits = 0;
  };

  Staging& own() const { return *stagings_.front(); }
  void writePage(Area area, CensusPage page, const Bytes& entries, const Clocks& clocks);
  void addNote(ByteView note);
  bool hasNote(ByteView note);
  void open();
  std::shared_ptr<const Bytes> read(size_t volume, uint64_t page);

  std::vector<Staging*> stagings_;
  Bytes whole_;
  std::set<Bytes>* unwritten_;
  std::function<std::optional<Bytes>(ByteView)> elsewhere_;
  Budget opening_{1};
  bool is_open_ = false;
  Finding if_absent_ = kUncounted;
  std::vector<Volume> volumes_;
  std::map<std::pair<size_t, uint64_t>, std::shared_ptr<const Bytes>> pages_;
};

}  // namespace sheaf::restoring
