#pragma once

// Positions in the change logs, and the copies that let a run clear them before it ends.

#include "backup/run/context.h"

namespace sheaf {

constexpr size_t kLogsAtOnce = 64;

// Records [from, to) of one log.
struct Stretch {
  uint32_t log = 0;
  uint64_t from = 0;
  uint64_t to = 0;
  std::string copy;  // the object that holds exactly these, if one does
};

// What lies between two cuts: a stretch for each log that has grown.
std::vector<Stretch> stretchesBetween(const Cut& from, const Cut& to);

// Whether no server is known to have different ones. Either list may be empty.
bool areSameLives(const std::vector<uint64_t>& one, const std::vector<uint64_t>& other);
// Those that are not known.
void fillInLives(std::vector<uint64_t>& lives, const std::vector<uint64_t>& from);

// All logs of the source, through the run's registration. Wherever a call returns nothing or false,
// there is a gap. A silent log counts as whole, and as ending where it was last known to. So does one
// that is behind, in a cut.
class Logs {
 public:
  Logs(BackupContext& context, const CatchUpState& state);
  // For the lead's planning, which adds to `state.silent` each log that outlasts the run's patience.
  static Logs noting(BackupContext& context, CatchUpState& state);

  // `known` is an earlier cut that has not been cleared past, or empty.
  std::optional<Cut> cut(const Cut& known = {});
  // Whether no log has lost or rewritten what came before its position.
  bool continues(const Cut& cut);
  std::vector<uint64_t> lives();
  // Hands over the changes in order, some at a time.
  bool read(const Stretch& stretch, const std::function<void(const std::vector<Change>&)>& take);
  // The same, but it passes over the records that are gone.
  void readWhatIsLeft(const Stretch& stretch, const std::function<void(const std::vector<Change>&)>& take);
  // ChangeLog::showsOpens() of each log.
  std::vector<std::optional<bool>> opensShown(const Cut& since);
  // How many records each log has after its position, without reading. Zero at a gap.
  std::vector<uint64_t> unreadAfter(const Cut& known);
  void clear(const Cut& cut);
  void logOpenFiles();

  // Of one log.
  bool isSilent(size_t log) const { return silent_.contains(log); }
  std::optional<LogPosition> end(size_t log, std::optional<LogPosition> known = {});
  bool hasReader(size_t log, LogPosition consumed);
  bool continues(size_t log, LogPosition position);
  std::optional<uint64_t> firstKept(size_t log, uint64_t from);
  std::optional<LogPosition> positionAt(size_t log, uint64_t index);
  void clear(size_t log, LogPosition position);

  bool seekCheaply() const { return log_ != nullptr && log_->traits().seeks_cheaply; }
  uint64_t mostUnread() const { return log_ != nullptr ? log_->traits().most_unread : 0; }

 private:
  // What body(the change log, the reader) returns, or `if_silent`.
  template <typename Result, typename Body>
  Result ask(size_t log, Result if_silent, const Body& body);
  bool haveReader(const Cut& consumed);
  // From the source. Returns the index reached.
  uint64_t readToGap(const Stretch& stretch, const std::function<void(const std::vector<Change>&)>& take);

  BackupContext& context_;
  ChangeLog* log_;  // null if it has been switched off
  std::string reader_;
  std::vector<Bytes> names_;
  std::string epoch_;
  Cut opened_;  // empty while the run enrolls
  std::set<uint32_t> silent_;
  std::set<uint32_t> behind_;
  CatchUpState* noted_ = nullptr;
};

// Copies of the records that follow one opening, under "logs/<run>/<epoch>/". Any number of copiers
// may work at once, also ones that do not know that their job was replaced. Those of a lastingEpoch() lie apart from
// the run, and serve the next one too if this one is lost.
class LogCopies {
 public:
  struct Copied {
    Cut end;                         // nothing has been cleared past it
    std::vector<Stretch> stretches;  // from the opening to `end`
  };

  LogCopies(BackupContext& context, Logs& logs, const std::string& epoch, Cut opened);

  // Copies and clears until it is cancelled, or until someone has called stop(). `sequence` is the run's, and `seen`
  // its CatchUpState::last_seen.
  void follow(uint64_t sequence, const Cut& seen);
  // Copies from `from` towards `goal` until `is_enough`, and clears that. Returns how far it has
  // got. Nothing at a gap, and once it may no longer clear.
  std::optional<Cut> advance(const Cut& from, const Cut& goal, uint64_t sequence, const Cut& seen,
                             const std::function<bool()>& is_enough);
  // After this no copier clears past the result's `end`, which lies before any cut taken later.
  Copied stop();
  Copied load();
  // The stretches that have been copied, after one more try that clears nothing, and is given up after that time.
  std::vector<Stretch> copyRest(Duration patience, const Cut& seen);
  // Once the snapshot with that sequence is published.
  static void removeAll(BackupContext& context, uint64_t sequence);
  // For a run that goes on from the last snapshot's place in the logs, and is to publish that sequence.
  static std::string lastingEpoch(uint64_t sequence);
  static std::string lastingFolder(const std::string& source);

 private:
  // Its object is written after those of its stretches, so whatever it names is durable.
  struct Batch {
    Cut from;
    Cut to;
    std::vector<Stretch> stretches;
  };

  std::string put(const std::string& folder, ByteView bytes);
  std::optional<LogPosition> copyLog(const Stretch& whole, LogPosition goal, const std::function<bool()>& is_enough,
                                     std::vector<Stretch>& copies);
  // With no stretches if nothing has been logged since.
  std::optional<Batch> copy(const Cut& from, const Cut& goal, const Cut& seen, const std::function<bool()>& is_enough);

  BackupContext& context_;
  Logs& logs_;
  std::string folder_;
  std::string stop_folder_;
  Cut opened_;
  bool is_stopped_ = false;
};

// Whether anything was logged since the position at which the logs were opened.
bool logsHaveGrown(BackupContext& context, const BackupState& state);

}  // namespace sheaf
