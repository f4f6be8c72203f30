#include "upkeep/copy/admission.h"

#include <algorithm>

#include "base/retry.h"
#include "store/listing_lag.h"
#include "upkeep/erase/copies.h"

namespace sheaf {
namespace {

constexpr size_t kIdDigits = 16;

bool covers(const PackUse& present, const PackUse& wanted) {
  return std::ranges::all_of(wanted.extents, [&](const auto& block) {
    const auto found = present.extents.find(block.first);
    return found != present.extents.end() && std::ranges::all_of(block.second, [&](Extent extent) {
             return findExtent(found->second, extent).has_value();
           });
  });
}

// A longer one could start with a known id, and make that ambiguous.
bool isId(std::string_view text) {
  return text.size() == kIdDigits && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

// Extracts share their source's packs, so they go with it.
std::vector<Listed> withExtracts(Repository& origin, const std::string& source) {
  std::vector<Listed> listing = origin.listing();
  if (source.empty()) return listing;
  std::map<std::string, std::string> extracted;
  for (const Listed& listed : listing) {
    if (listed.source.starts_with(source) && !listed.forgotten() && !extracted.contains(listed.source))
      extracted[listed.source] = extractOf(origin.store(), origin.sealer(), listed);
  }
  if (!extracted[source].empty())
    fail(Fault::kUsage, "{} is copied with its source: give --source {}", source, extracted[source]);
  std::erase_if(listing,
                [&](const Listed& listed) { return listed.source != source && extracted[listed.source] != source; });
  return listing;
}

// A snapshot that has lost its entry is listed without its id.
bool isGapOf(Repository& origin, const Listed& listed, const std::string& id) {
  std::vector<SnapshotInfo> manifests;
  if (listed.lost()) tolerate(Fault::kDamaged, [&] { manifests = origin.manifestsOf(id); });
  return std::ranges::count(manifests, listed.sequence, &SnapshotInfo::sequence) > 0;
}

// The origin's snapshots after the copy's heads. It refuses each source whose head the origin does not list.
// `passed` gets the ids of the others.
std::vector<Listed> listAfterHeads(Repository& origin, const std::string& source, DueSnapshots& due,
                                   std::set<std::string>& passed) {
  std::vector<Listed> wanted;
  std::set<std::string> reached;
  due.refusals.clear();
  for (const Listed& listed : withExtracts(origin, source)) {
    const auto head = due.heads.find(listed.source);
    if (head != due.heads.end() && !reached.contains(listed.source)) passed.insert(listed.id);
    if (head == due.heads.end() || reached.contains(listed.source)) {
      if (!listed.forgotten()) wanted.push_back(listed);
    } else if (listed.id == head->second.id || isGapOf(origin, listed, head->second.id)) {
      reached.insert(listed.source);
      due.refusals.erase(listed.source);
    } else if (!listed.forgotten()) {
      due.refusals[listed.source] = fmt::format(
          "the copy's newest snapshot of it, {}, is not from this repository. Choose other sources with --source, or "
          "copy to a new repository",
          head->second.id);
    }
  }
  return wanted;
}

}  // namespace

PackAdmission admitPack(const PackUse& wanted, const PackUse& present, bool all_read) {
  if (present.extents.empty()) return all_read ? PackAdmission::kFetch : PackAdmission::kOwnFirst;
  return !all_read || covers(present, wanted) ? PackAdmission::kPresent : PackAdmission::kWiden;
}

DueSnapshots admitSnapshots(Repository& origin, Repository& copy, const std::string& source) {
  DueSnapshots due;
  const std::vector<SnapshotInfo> heads = copy.heads();
  for (const SnapshotInfo& head : heads) due.heads[head.source] = head;
  std::map<std::string, std::string> known;  // the source of each id
  std::set<std::string> kept;
  for (const Listed& listed : copy.listingUpTo(heads)) {
    if (!listed.forgotten()) kept.insert(listed.id);
    // A later one is being published by a pull that is under way.
    const auto head = due.heads.find(listed.source);
    if (head != due.heads.end() && listed.sequence <= head->second.sequence) known[listed.id] = listed.source;
  }

  std::vector<Listed> wanted;
  std::set<std::string> passed;
  awaitListed(origin.store(), "the copy's newest snapshot", [&] {
    wanted = listAfterHeads(origin, source, due, passed);
    return due.refusals.empty();
  });
  std::vector<SnapshotInfo> infos = origin.describe(wanted, [](const Error& /*damage*/) {});
  for (const Listed& listed : infos.size() < wanted.size() ? wanted : std::vector<Listed>()) {
    if (std::ranges::count(infos, listed.id, &SnapshotInfo::id) > 0) continue;
    const auto damaged = [&](const Error& damage) {
      due.unreadable.push_back({{.id = listed.id, .source = listed.source}, damage.what()});
    };
    // What can be read this time could not be then.
    if (!origin.describe({listed}, damaged).empty())
      due.refusals.try_emplace(listed.source, "the entry of one of its snapshots could not be read");
  }
  std::map<std::pair<std::string, std::string>, uint64_t> sequences;
  const auto refuse = [&](const std::string& of, const std::string& why) {
    due.refusals.try_emplace(of, why + ". No backup does that, so this repository has been tampered with");
  };
  for (const Listed& listed : wanted) {
    if (listed.lost()) continue;
    sequences[{listed.source, listed.id}] = listed.sequence;
    if (!isId(listed.id)) refuse(listed.source, fmt::format("{:?} is listed as a snapshot's id", listed.id));
    if (const auto [first, is_new] = known.emplace(listed.id, listed.source); !is_new)
      refuse(listed.source, fmt::format("the id {} is already that of a snapshot of {}", listed.id, first->second));
  }
  for (const SnapshotInfo& info : infos) {
    const auto key = sequences.extract({info.source, info.id});
    if (!key || key.mapped() != info.sequence)
      refuse(info.source, fmt::format("the entry of snapshot {:?} lies under another's key", info.id));
    const auto head = due.heads.find(info.source);
    if (head != due.heads.end() && !head->second.removed && head->second.extract_of != info.extract_of)
      refuse(info.source, "only some of its snapshots are extracts");
  }
  std::set<std::string> sources;
  for (const SnapshotInfo& info : infos) sources.insert(info.extract_of.empty() ? info.source : info.extract_of);
  for (const std::string& name : sources) {
    // Rule 6.
    if (const auto why = whyPullUndoesErasure(origin, copy, name, infos)) due.refusals.try_emplace(name, *why);
  }
  std::erase_if(infos, [&](const SnapshotInfo& info) {
    if (info.extract_of.empty()) return false;
    if (due.refusals.contains(info.extract_of)) return true;
    // It would add to packs that the copy has thinned.
    if (!passed.contains(info.extracted_from) || kept.contains(info.extracted_from) ||
        !mayKeepWhatCopyErased(origin, copy, info.extract_of, info.started))
      return false;
    due.declined.push_back(info);
    return true;
  });
  std::ranges::copy_if(infos, std::back_inserter(due.snapshots),
                       [&](const SnapshotInfo& info) { return !due.refusals.contains(info.source); });
  return due;
}

SnapshotInfo arrived(SnapshotInfo info, const SnapshotInfo& head, Time now, bool vault) {
  info.removed = false;
  info.quiet_under.reset();
  PullDates arrival{.pulled = now, .dated = info.nightTime(), .counted = info.nightTime()};
  // What one copy has not believed, no copy of that does.
  if (const std::optional<PullDates>& earlier = info.arrival) {
    arrival.dated = std::min(earlier->dated, std::max(now, arrival.dated));
    arrival.counted = std::min(earlier->counted, std::max(now, arrival.counted));
  }
  arrival.is_first = head.id.empty() || head.removed;
  if (!arrival.is_first) {
    // Releases before 0.5.0 noted no pull, which came after the snapshot's end.
    const PullDates before = head.arrival.value_or(PullDates{.pulled = head.finished, .dated = head.nightTime()});
    arrival.dated = std::min(std::max(arrival.dated, before.dated), now);
    arrival.counted = vault ? now : std::min(std::max({arrival.dated, arrival.counted, before.pulled}), now);
  }
  info.arrival = arrival;
  return info;
}

}  // namespace sheaf
