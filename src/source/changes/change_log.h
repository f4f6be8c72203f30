#pragma once

#include <memory>
#include <string>

#include "model/attributes.h"

namespace sheaf {

// A hint to look again. A rename over an existing name is two changes: the victim's, then the renamed object's.
struct Change {
  enum Kind : uint8_t {
    kOther,  // renamed, linked, unlinked, or changed in its attributes or contents
    kBorn,
    kOpenedForWriting,
    kClosedAfterWriting,
    kStillOpen,  // for writing, through `handles` handles
    kMigrated,   // it has left its place, and lives on as `successor`, whose arrival is the next change
  };
  Kind kind = kOther;
  ObjectId id;
  std::optional<Place> from;  // the name that it lost
  std::optional<Place> to;    // the name that it took
  Time time;                  // by the logging server's own clock
  uint32_t handles = 0;
  ObjectId successor;
};

// The place between two records of one log.
struct LogPosition {
  uint64_t index = 0;  // how many records came before
  uint64_t hash = 0;   // of the record before, so that a rewritten tail is noticed
  bool operator==(const LogPosition&) const = default;
};

struct LogTraits {
  bool names_victims = true;  // the object that a rename replaced always gets its change, and no names are swapped
  bool logs_opens = true;     // a handle that can write is logged when it is opened, and not only at its close
  bool seeks_cheaply = true;  // if not, one task at a time reads a log, from start to end
  bool ids_migrate = false;   // so an id that cannot be opened may live on under another
  // Without cheap seeks: more unread records than these make a log long (backup/catchup/long_logs.h).
  uint64_t most_unread = 32768;
};

// One log for each metadata server, in no order with one another. A record can be read before its
// change can be seen. Where there are several logs, each change of a name is recorded exactly once; a single
// one may leave out repeats. `reader` names a registration, which any process may use.
class ChangeLog {
 public:
  virtual ~ChangeLog() = default;

  // One stable name for each log. A changed list is a gap.
  virtual std::vector<Bytes> logs() = 0;
  // Whether a registration outlives the run, so that the next one can start from the log.
  virtual bool persistent() const = 0;
  virtual LogTraits traits() const { return {}; }

  // Keeps records for `reader` from now on. An existing registration stays as it is. A log that is not persistent
  // records only while this object lives, and for its latest reader. Returns nothing, or else why there is no
  // registration and how to get one.
  virtual std::optional<std::string> enroll(const std::string& reader) = 0;
  // Has the server log the files that are open for writing now, if it can.
  virtual bool tellsOpenFiles() const { return false; }
  virtual void logOpenFiles(const std::string& /*reader*/, size_t /*log*/) {}
  // Whether the server logs opens, by some records from that index on. Nothing if those do not tell.
  virtual std::optional<bool> showsOpens(size_t /*log*/, uint64_t /*from*/) { return traits().logs_opens; }
  virtual void withdraw(const std::string& reader) = 0;

  // Nothing means a gap: the registration is lost.
  virtual std::optional<LogPosition> end(const std::string& reader, size_t log) = 0;
  // The same for a caller that knows an earlier position, which has not been cleared past.
  virtual std::optional<LogPosition> endAfter(const std::string& reader, size_t log, LogPosition /*known*/) {
    return end(reader, log);
  }
  // The index of the end, without reading. It may miss a gap. `least` has been reached before.
  virtual std::optional<uint64_t> length(const std::string& reader, size_t log, uint64_t least) {
    const std::optional<LogPosition> found = end(reader, log);
    return found && found->index >= least ? std::optional(found->index) : std::nullopt;
  }
  // Without cheap seeks: the position that read() has reached.
  virtual std::optional<LogPosition> positionAt(size_t /*log*/, uint64_t /*index*/) { return std::nullopt; }
  // For a log whose end() cannot tell that the registration is lost. The caller has cleared up to `consumed` at most,
  // and needs no record before that.
  virtual bool hasReader(const std::string& /*reader*/, size_t /*log*/, uint64_t /*consumed*/) { return true; }
  // Appends the changes of some records in [from, to), at least one, and returns the index reached.
  // Nothing means a gap: the records are gone.
  virtual std::optional<uint64_t> read(const std::string& reader, size_t log, uint64_t from, uint64_t to,
                                       std::vector<Change>& changes) = 0;
  // The least index, no less than `from`, at which read() finds a record. Nothing if none is known.
  virtual std::optional<uint64_t> firstKept(const std::string& /*reader*/, size_t /*log*/, uint64_t /*from*/) {
    return std::nullopt;
  }
  // Whether the log still continues from `position`, which has not been cleared past.
  virtual bool continues(const std::string& reader, size_t log, LogPosition position) = 0;
  // Changes whenever the log's server may have lost its latest changes together with their records, as by a loss of
  // power. Zero if that cannot be told.
  virtual uint64_t life(size_t /*log*/) { return 0; }
  // Lets the log drop the records before `index`.
  virtual void clear(const std::string& reader, size_t log, uint64_t index) = 0;
};

}  // namespace sheaf
