#pragma once

#include "support/oracle.h"

namespace sheaf {

// Judges `~lost` over the snapshots of one source, whose ids last.
class LostOracle {
 public:
  // For each snapshot in turn, with the oracle of its night. The first broken promise, or an empty string.
  // A copy may go if `new_rules` exclude the paths that it had.
  std::string check(Repository& repository, const SnapshotInfo& info, const SnapshotRows& rows, const Oracle& night,
                    const ExcludeRules& new_rules = {});
  // Its copy has been reported as damaged.
  void excuse(ObjectId id) { excused_.insert(id); }

  uint64_t files_seen = 0;

 private:
  // Those on its paths, in the last snapshot that had it.
  std::set<ObjectId> directoriesOf(const SnapshotRows::LostFile& file);
  std::string checkOrigins(const SnapshotRows& rows);
  std::string checkCopies(const SnapshotRows& rows, const Oracle& night, const ExcludeRules& new_rules,
                          bool last_stays);
  std::string checkLetGo(const SnapshotRows& rows, const Oracle& night, const std::vector<Doubt>& doubts);
  bool isGivenUp(size_t night) const;
  int64_t secondsSince(size_t night) const {
    return nights_.back().nightTime().seconds - nights_[night].nightTime().seconds;
  }
  // As far as both of the last two nights have seen them pass.
  int64_t secondsSeenTwice(size_t night) const {
    return std::min(nights_.back().nightTime(), nights_.end()[-2].nightTime()).seconds -
           nights_[night].finished.seconds;
  }

  std::vector<SnapshotInfo> nights_;
  std::vector<Time> clear_rescans_;  // when each began
  std::optional<SnapshotRows> last_;
  std::map<ObjectId, size_t> lost_in_;                                    // the night
  std::map<std::pair<Bytes, std::vector<Bytes>>, ObjectId> directories_;  // by night and path
  std::set<ObjectId> excused_;
  std::map<ObjectId, std::string> let_go_;  // from `~lost`, though they live: the last snapshot that has each
};

}  // namespace sheaf
