#include "sim/excuses.h"

#include <ranges>

#include "backup/run/stand_ins.h"
#include "format/lack.h"

namespace sheaf::sim {

void Excuses::noteSilentNames(ObjectId directory) {
  if (!filesystem_.data_server_down && !filesystem_.metadata_server_down) return;
  for (const auto& [name, id] : filesystem_.find(directory)->children) {
    if (filesystem_.isOutOfReach(id)) silent_names_.insert({directory, name});
    noteSilentNames(id);
  }
}

// Whether the snapshot's path to the directory leads through one on the server that is down.
bool Excuses::liesBehindOutage(const SnapshotRows& rows, ObjectId directory) const {
  while (!filesystem_.isOutOfReach(directory)) {
    if (directory == rows.root || !rows.backlinks.contains(directory)) return false;
    directory = rows.backlinks.at(directory).begin()->parent;
  }
  return true;
}

// By the filesystem's clock, which may be 10 s behind for all that a backup knows.
bool Excuses::hasChangedSince(Time time) const {
  return std::ranges::any_of(std::views::values(filesystem_.objects()), [&](const MemoryFilesystem::Object& object) {
    return object.attributes.type == FileType::kDirectory && object.attributes.ctime.seconds >= time.seconds - 10;
  });
}

// A walk that could not register with every log has only its listings for a proof, which a change can spoil.
bool Excuses::mayBeUnproved(const SnapshotInfo& info, const Note& note) const {
  const bool lacked_log = filesystem_.metadata_server_down && info.proof == Proof::kRelisting;
  // Of its later nights, the last may list only the root so.
  const bool may_repeat = info.verdict == Verdict::kIncomplete || note.id == MemoryFilesystem::kRoot;
  return (lacked_log || (rescan_lacked_log_ && may_repeat)) && note.error == 0 && hasChangedSince(info.time());
}

void Excuses::check(const SnapshotInfo& info, const SnapshotRows& rows, const std::vector<Doubt>& doubts,
                    bool may_be_late) {
  if (info.verdict == Verdict::kComplete) once_silenced_.clear();
  noteSilentNames();
  // What has failed before this rescan must be tried again, unless the night ends first or tonight's outage is in the
  // way.
  if (!info.newest_time) rescan_began_ = info.sequence;
  std::erase_if(silenced_, [&](const auto& failed) {
    return info.verdict != Verdict::kIncomplete && failed.second < rescan_began_ &&
           !liesBehindOutage(rows, failed.first);
  });
  const auto silence = [&](ObjectId id) { silenced_[id] = info.sequence; };
  std::set<ObjectId> blamed;
  const auto is_silent = [&](const Place& place) {
    return silent_names_.contains(place) || filesystem_.isOutOfReach(place.parent);
  };
  rescan_lacked_log_ =
      (filesystem_.metadata_server_down && info.proof == Proof::kRelisting) || (rescan_lacked_log_ && info.newest_time);
  const bool was_in_doubt = std::exchange(is_in_doubt_, !doubts.empty());
  // Such a file stays a blind place until a night that is not cut short no longer lists it, for whatever reason.
  std::erase_if(busy_in_doubt_, [&](ObjectId id) {
    return info.verdict != Verdict::kIncomplete && std::ranges::count(rows.notes, id, &Note::id) == 0;
  });
  for (Note note : rows.notes) {
    const Lack lack = lackOf(note);
    // While a doubt is open, a busy file without contents may be one that was dropped out of sight.
    if (was_in_doubt && note.reason == Note::kBusy && rows.records.at(note.id).data == ObjectRecord::kMissing)
      busy_in_doubt_.insert(note.id);
    if (lack.why == Lack::kSkipped || lack.isPending()) continue;
    if (note.reason == Note::kUnproved && note.error == Note::kLateRescanErrno && may_be_late) continue;
    if (lack.why == Lack::kUnproved && mayBeUnproved(info, note)) continue;
    // One that left its name before the run saw it is listed as name~id in the root, which is then blind.
    if (const Bytes& name = note.place.name; !note.id && name.find('~') != Bytes::npos) {
      note.id = {MemoryFilesystem::kRoot.high, std::stoull(name.substr(name.size() - 16), nullptr, 16)};
      // A name that was taken has that form too.
      if (!filesystem_.isOutOfReach(note.place.parent)) silence(std::exchange(note.place.parent, {}));
    }
    // A stand-in has the error of what its name has led to.
    if (isStandIn(note.id) && std::ranges::any_of(rows.backlinks.at(note.id), is_silent)) silence(note.id);
    // A lookup fails too if nothing tells the type of what it has found.
    if (note.reason == Note::kLookupFailed && silent_names_.contains(note.place)) silence(note.place.parent);
    for (const ObjectId id : {note.id, note.place.parent}) {
      const bool was_its_file = filesystem_.find(id) == nullptr && filesystem_.data_server_down == id.low % 4;
      if (id && (filesystem_.isOutOfReach(id) || was_its_file)) silence(id);
    }
    // An excluded name that the rules now admit is asked for again and again, and then listed so.
    const bool gave_up_asking = !note.id && note.error == EAGAIN;
    // Its own directory may answer, and yet be unseen, so that nothing in it is read (backup/walk/unseen.h).
    if (gave_up_asking && liesBehindOutage(rows, note.place.parent)) silence(note.place.parent);
    if ((note.error != EHOSTDOWN && !gave_up_asking) ||
        !(silenced_.contains(note.id) || silenced_.contains(note.place.parent)))
      fail(Fault::kFailed, "object {} is listed as {} ({}), and no outage explains it", note.id.low, lack.word,
           note.error);
    blamed.insert({note.id, note.place.parent});
  }
  for (const auto& [id, night] : silenced_) once_silenced_.insert(id);
  // No error comes back once a snapshot has been without it.
  std::erase_if(silenced_, [&](const auto& failed) { return !blamed.contains(failed.first); });
  const auto isExcused = [&](ObjectId id) { return once_silenced_.contains(id) || busy_in_doubt_.contains(id); };
  for (const Doubt& doubt : doubts) {
    if (doubt.anywhere || !std::ranges::all_of(doubt.places, isExcused))
      fail(Fault::kFailed, "the snapshot has a blind place that was not unreadable");
  }
}

}  // namespace sheaf::sim
