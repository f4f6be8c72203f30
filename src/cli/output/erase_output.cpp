#include "cli/output/erase_output.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/retry.h"
#include "browse/snapshot_reader.h"
#include "cli/output/output.h"
#include "repository/holds.h"
#include "repository/sealed_object.h"
#include "upkeep/lock/inventories.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

// What keeps some of an erasure's files, as of now.
struct Keeper {
  const char* kind;
  std::string name;
  std::string advice;
  bool lasts = false;  // in this repository, whatever prune does
};

void addUncompared(Repository& repository, const Erasure& erasure, std::vector<Keeper>& keepers) {
  if (erasure.uncompared.empty()) return;
  SegmentCache cache(repository.store(), repository.sealer());
  const std::vector<SnapshotInfo> all = repository.snapshots([](const Error& /*damage*/) {});
  auto left = erasure.uncompared;
  for (const SnapshotInfo& info : all | std::views::reverse) {
    if (left.empty() || (info.source != erasure.source && info.extract_of != erasure.source)) continue;
    SnapshotReader snapshot(cache, withLost(repository.load(info)));
    std::erase_if(left, [&](const auto& file) {
      // Once its own snapshot is forgotten, another may still have it.
      const bool is_sought = file.first == info.id || std::ranges::count(all, file.first, &SnapshotInfo::id) == 0;
      if (!is_sought || !snapshot.record(file.second)) return false;
      const Bytes path = '/' + snapshot.pathOf(file.second);
      keepers.push_back(
          {"uncompared", path,
           fmt::format("{} in snapshot {} may have the bytes of an erased file whose path it has had, but "
                       "one of the two was damaged or on tape. If it has, erase it too",
                       sheaf::quoted(path), info.id),
           true});
      return true;
    });
  }
}

std::vector<Keeper> keepersOf(Session& session, const Erasure& erasure, bool dry_run) {
  Repository& repository = session.repository();
  Store& store = repository.store();
  std::vector<Keeper> keepers;
  if (!dry_run && !erasure.is_finished)
    keepers.push_back({"unfinished", erasure.id, "it was stopped while it published: repeat the command", true});
  const std::vector<Listed> listing = repository.listing();
  for (const Erasure::Share& share : erasure.shares) {
    if (!share.is_left) continue;
    std::string held = "was held";
    const auto listed = std::ranges::find(listing, share.snapshot, &Listed::id);
    for (const Hold& hold : listed == listing.end() ? std::vector<Hold>() : readHolds(repository, *listed))
      held = fmt::format("is held ({})", sheaf::quoted(hold.reason));
    const std::string has =
        share.hasFiles() ? fmt::format("keeps {} files and {} directories", share.files + share.lost, share.directories)
                         : "may keep the names of files that went before it";
    keepers.push_back(
        {"hold", share.snapshot,
         fmt::format("snapshot {} {}, and {}. Erase again once it is released", share.snapshot, held, has), true});
  }
  for (const std::string& key : erasure.cold) {
    if (!tolerate(Fault::kNotFound, [&] { store.size(key); })) continue;
    keepers.push_back(
        {"tape", key, key + " may hold some of it on tape, and goes only once no snapshot needs any of it", true});
  }
  if (const uint64_t more = erasure.cold_objects - erasure.cold.size(); more > 0)
    keepers.push_back({"tape", "", fmt::format("so may {} more objects", more), true});
  if (const auto damage = damageIn([&] { addUncompared(repository, erasure, keepers); }))
    keepers.push_back({"uncompared", "", "files that could not be compared with it may be left: " + *damage, true});
  if (const std::optional<Time> until = lockedUntil(store))
    keepers.push_back(
        {"lock", formatTime(*until),
         fmt::format("a lock keeps it at most until {}, and older inventories restore it", formatTime(*until)), true});
  const std::optional<bool> keeps_versions = store.keepsVersions();
  if (!keeps_versions)
    keepers.push_back({"versions", "unknown",
                       "the bucket may keep old versions: these keys lack s3:GetBucketVersioning, which would tell",
                       true});
  if (keeps_versions == true)
    keepers.push_back({"versions", "",
                       "the bucket keeps what prune deletes as old versions, until those expire and no lock holds them",
                       true});
  if (dry_run ||
      std::ranges::count(listKeys(store, stored::kUnprunedErasures.folder(erasure.source)), unprunedKey(erasure)) > 0)
    keepers.push_back({"prune", "", "the store has the bytes and the names until `sheaf prune` has run"});

  std::set<std::string> copies = knownCopies(repository);
  copies.insert(session.configuration.value("copy", "to"));
  for (const std::string& copy : copies) {
    if (!copy.empty() && copy != repository.access().location)
      keepers.push_back(
          {"copy", copy, fmt::format("the copy {} needs an `erase` and a `prune` of its own", sheaf::quoted(copy))});
  }
  if (!erasure.was_in_newest) return keepers;
  bool is_copy = false;
  tolerate(Fault::kNotFound, [&] { is_copy = repository.findSnapshot("latest", erasure.source).arrival.has_value(); });
  keepers.push_back(
      {"source", erasure.source,
       is_copy
           ? "the newest snapshot had it: pulls bring it again once a backup of the origin has saved it anew"
           : "the newest snapshot had it: delete it from the source or exclude it, or the next backup saves it again"});
  return keepers;
}

Json jsonOf(const Erasure& erasure, const std::vector<Keeper>& keepers) {
  Json line{{"type", "erasure"}, {"id", erasure.id}, {"source", erasure.source}, {"time", formatTime(erasure.time)}};
  setBytes(line, "by", erasure.by);
  setBytes(line, "reason", erasure.reason);
  line["everywhere"] = erasure.everywhere;
  line["snapshots_searched"] = erasure.snapshots;
  line["snapshots"] = Json::array();
  for (const Erasure::Share& share : erasure.shares) {
    line["snapshots"].push_back({{"id", share.snapshot},
                                 {"source", share.source},
                                 {"files", share.files},
                                 {"directories", share.directories},
                                 {"bytes", share.bytes},
                                 {"names_elsewhere", share.elsewhere},
                                 {"directories_spared", share.spared},
                                 {"files_in_lost", share.lost},
                                 {"held", share.is_left}});
  }
  line["kept_by"] = Json::array();
  for (const Keeper& keeper : keepers) {
    Json each{{"kind", keeper.kind}};
    setBytes(each, "name", keeper.name);
    line["kept_by"].push_back(each);
  }
  return line;
}

void printText(const Erasure& erasure, const std::vector<Keeper>& keepers, const std::string& what, bool dry_run) {
  const auto loses = [](const Erasure::Share& share) { return !share.is_left && share.hasFiles(); };
  fmt::print("{} {}from {} of {} snapshots of {}.\n", dry_run ? "Would erase" : "Erased",
             what.empty() ? "" : what + ' ', std::ranges::count_if(erasure.shares, loses), erasure.snapshots,
             erasure.source);
  if (!dry_run)
    fmt::print("Receipt {}, {}, by {}: {}\n", erasure.id, formatTime(erasure.time), sheaf::quoted(erasure.by),
               sheaf::quoted(erasure.reason));
  for (const Erasure::Share& share : erasure.shares) {
    if (share.is_left) continue;
    fmt::print("  {} of {}: {} files, {} directories, {}", share.snapshot, share.source, share.files, share.directories,
               formatBytes(share.bytes));
    if (share.elsewhere > 0)
      fmt::print("; {} names elsewhere {}", share.elsewhere, erasure.everywhere ? "are among them" : "stay");
    if (share.lost > 0) fmt::print("; {} files in ~lost", share.lost);
    if (share.spared > 0) fmt::print("; {} directories stay for what others own in them", share.spared);
    fmt::print("\n");
  }
  if (!keepers.empty()) fmt::print("What still keeps it:\n");
  for (const Keeper& keeper : keepers) fmt::print("  {}.\n", keeper.advice);
  if (!what.empty()) fmt::print("A copy that may only read this repository, as a vault does, is not known here.\n");
}

}  // namespace

Exit printErasure(Session& session, const Erasure& erasure, const std::string& what, bool dry_run) {
  const std::vector<Keeper> keepers = keepersOf(session, erasure, dry_run);
  const bool lasts = std::ranges::any_of(keepers, &Keeper::lasts);
  if (session.json) {
    Json line = jsonOf(erasure, keepers);
    if (!what.empty())
      line.update({{"type", "summary"}, {"verdict", lasts ? "partial" : "complete"}, {"dry_run", dry_run}});
    printJson(line);
  } else {
    printText(erasure, keepers, what, dry_run);
  }
  return lasts ? Exit::kPartial : Exit::kComplete;
}

Exit printErasures(Session& session, const std::vector<Erasure>& erasures) {
  for (const Erasure& erasure : erasures) printErasure(session, erasure, "");
  if (erasures.empty() && !session.json) fmt::print("Nothing has been erased.\n");
  return Exit::kComplete;
}

void printNamesElsewhere(Session& session, const EraseResult& result) {
  Repository& repository = session.repository();
  SegmentCache cache(repository.store(), repository.sealer());
  if (!result.examples.empty() && !session.json) fmt::print("It has other names, such as:\n");
  for (const auto& [info, example] : result.examples) {
    SnapshotReader snapshot(cache, withLost(repository.load(info)));
    Place found;
    snapshot.forEachPlace(example.id, [&](const Place& place) {
      found = place;
      return place.parent != example.parent || filter::digestOfName(repository.sealer(), place.name) != example.name;
    });
    const Bytes path = '/' + snapshot.pathOf(found);
    Json line{{"type", "elsewhere"}, {"snapshot", info.id}};
    setBytes(line, "path", path);
    session.json ? printJson(line) : fmt::print("  {} in snapshot {}\n", sheaf::quoted(path), info.id);
  }
}

}  // namespace sheaf
