#include "browse/snapshot_index.h"

#include "base/retry.h"
#include "browse/dating.h"
#include "browse/snapshot_reader.h"

namespace sheaf {

const SnapshotIndex::Listing& SnapshotIndex::list(const Bytes& path) {
  const Budget::Lease turn = refreshing_.take();
  if (!refreshed_ || now() - *refreshed_ > kFreshFor) refresh();
  return directories_[path];
}

std::optional<SnapshotInfo> SnapshotIndex::laterEditionOf(const SnapshotInfo& snapshot) {
  // What is cached is still served while the store is away.
  if (!tolerate(Fault::kUnavailable, [&] { list(""); })) refreshed_ = now();
  const auto found = editions_.find(snapshot.id);
  if (found == editions_.end() || found->second.edition <= snapshot.edition) return std::nullopt;
  return found->second;
}

std::vector<SnapshotInfo> SnapshotIndex::after(const SnapshotInfo& snapshot) {
  list("");
  std::vector<SnapshotInfo> later;
  for (const auto& [sequence, info] : by_source_[snapshot.extract_of]) {
    if (!later.empty() || info.time() >= snapshot.time()) later.push_back(info);
  }
  if (!later.empty()) return later;
  const std::map<uint64_t, SnapshotInfo>& all = by_source_[snapshot.source];
  for (auto each = all.upper_bound(snapshot.sequence); each != all.end(); ++each) later.push_back(each->second);
  return later;
}

std::vector<std::vector<SnapshotInfo>> SnapshotIndex::afterInOtherSources(
    const SnapshotInfo& snapshot, const std::function<bool(const SnapshotInfo&)>& is_same_tree) {
  list("");
  const Bytes own_top = normalPath(snapshot.location);
  // The index may be refreshed while `is_same_tree` waits.
  std::vector<std::pair<uint64_t, SnapshotInfo>> series;  // the first sequence and the last snapshot of each
  for (const auto& [source, firsts] : series_) {
    if (source == snapshot.source || source == snapshot.extract_of) continue;
    for (const auto& [first, last] : firsts) series.emplace_back(first, by_source_[source][last]);
  }
  std::vector<std::vector<SnapshotInfo>> all;
  // An import may be of old history, or only be dated early. So the last snapshot before it keeps its say too.
  const auto addWithoutImports = [&](std::vector<SnapshotInfo> later) {
    std::erase_if(later, [&](const SnapshotInfo& info) { return imported_.contains(info.id); });
    if (!later.empty()) all.push_back(std::move(later));
  };
  const auto& own = by_source_[snapshot.extract_of.empty() ? snapshot.source : snapshot.extract_of];
  if (!own.empty() && imported_.contains(own.rbegin()->second.id)) {
    std::vector<SnapshotInfo> later;
    for (const auto& [sequence, info] : own) {
      if (info.time() >= snapshot.time()) later.push_back(info);
    }
    addWithoutImports(std::move(later));
  }
  for (const auto& [first, last] : series) {
    const Bytes top = normalPath(last.location);
    if (!pathWithin(top, own_top) && !pathWithin(own_top, top) && !is_same_tree(last)) continue;
    std::vector<SnapshotInfo> later;
    for (const auto& [sequence, info] : by_source_[last.source]) {
      if (info.time() > snapshot.time() && sequence >= first && sequence <= last.sequence) later.push_back(info);
    }
    if (later.empty()) continue;
    if (imported_.contains(later.back().id)) addWithoutImports(later);
    all.push_back(std::move(later));
  }
  return all;
}

bool SnapshotIndex::lacksNewestOf(const std::string& source) {
  const std::map<uint64_t, SnapshotInfo>& known = by_source_[source];
  return !known.empty() && known.rbegin()->first < highest_[source];
}

void SnapshotIndex::findImported(const std::map<uint64_t, SnapshotInfo>& of_source) {
  Time latest;
  for (const auto& [sequence, info] : of_source) {
    const bool is_known = by_source_[info.source].contains(sequence);
    const auto ask = [&] {
      if (isDatedByItself(repository_, info)) imported_.insert(info.id);
    };
    if (!is_known && info.nightTime() < latest) tolerate(Fault::kNotFound, ask);
    latest = std::max(latest, info.nightTime());
  }
}

void SnapshotIndex::refresh() {
  const std::vector<Listed> listing = repository_.listing();
  const std::vector<SnapshotInfo> snapshots =
      repository_.describe(listing, [](const Error& error) { fmt::print(stderr, "{}\n", error.what()); });
  std::map<std::string, std::map<uint64_t, SnapshotInfo>> by_source;
  for (const SnapshotInfo& info : snapshots) by_source[info.source][info.sequence] = info;
  for (const auto& [source, all] : by_source) findImported(all);
  by_source_ = std::move(by_source);
  highest_.clear();
  for (const Listed& listed : listing) {
    if (!listed.forgotten()) highest_[listed.source] = listed.sequence;
  }
  refreshed_ = now();
  directories_ = {{"", {{"ids", {}}, {"sources", {}}}}};
  series_.clear();
  for (const SnapshotInfo& info : snapshots) {
    if (info.edition > 0) editions_[info.id] = info;
    if (!only_source_.empty() && info.source != only_source_) continue;
    const Entry link{FileType::kSymlink, "../../ids/" + info.id, {}, info.time()};
    Listing& source = directories_["sources/" + info.source];
    const std::string time = format_time_(info.time());
    source[source.contains(time) ? time + '-' + info.id : time] = link;
    source["latest"] = link;
    directories_["ids"][info.id] = {.snapshot = info};
    directories_["sources"][info.source] = {.time = info.time()};
    directories_[""]["latest"] = {FileType::kSymlink, "ids/" + info.id, {}, info.time()};
  }
  for (const auto& [source, all] : by_source_) {
    std::map<uint64_t, uint64_t>& series = series_[source];
    for (const auto& [sequence, info] : all) {
      const bool goes_on = !series.empty() && info.mode != BackupMode::kFull &&
                           all.at(series.rbegin()->second).location == info.location;
      series[goes_on ? series.rbegin()->first : sequence] = sequence;
    }
  }
}

}  // namespace sheaf
