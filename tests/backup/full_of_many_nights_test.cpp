// Drawn nights of one --full. All files hold the same bytes, so whatever can be shared is.

#include "backup/night.h"
#include "repository/contents.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

class ManyNights {
 public:
  ManyNights(MemorySite& site, uint64_t seed) : site_(site), filesystem_(site.filesystem), random_(seed) {
    for (const char* name : {"a", "b", "c"}) {
      directories_.push_back(makeFiles(filesystem_, {kRoot, name}, 2));
      directories_.push_back(makeFiles(filesystem_, {directories_.back(), "deep"}, 2));
      makeFile({directories_.back(), "large"}, 3 + draw(8));
    }
  }

  void run() {
    night(UINT64_MAX);
    makeFile({kRoot, "partly read"}, 30);
    sleepFor(1h);
    night(10 + draw(80));
    for (const std::string& key : listKeys(*site_.store, "packs/")) older_runs_.insert(parsePackKey(key).value().run);
    site_.parameters.full = true;
    // The nights never grow long enough for all, so each must gain.
    uint64_t calls = draw(5) == 0 ? UINT64_MAX : 4 + draw(120);
    for (uint64_t days = draw(5); days > 0; --days, calls = 4 + draw(120)) {
      if (draw(2) == 0) change();
      night(calls, /*changes=*/draw(2) == 0);
      change();
    }
    // The night that ends a rescan of several may still show a file that has been replaced since.
    SnapshotInfo last;
    for (int nights = 0, complete = 0; complete < 2 && (nights == 0 || !hasEnded(last)); ++nights) {
      ASSERT_LT(nights, 40);
      last = night(120);
      if (last.verdict == Verdict::kComplete && !isSought(last)) ++complete;
    }
    const SnapshotRows rows(site_.repository, last);
    for (const auto& [id, pieces] : rows.pieces)
      EXPECT_FALSE(std::ranges::any_of(pieces, isOlder())) << testing::PrintToString(rows.pathsOf(id));
  }

 private:
  uint64_t draw(uint64_t below) { return random_() % below; }

  std::function<bool(const ContentRef&)> isOlder() const {
    return [this](const ContentRef& piece) { return piece.size > 0 && older_runs_.contains(piece.pack.run); };
  }

  bool hasEnded(const SnapshotInfo& info) const {
    return info.verdict == Verdict::kComplete && readHandover(site_.repository.load(info)).reread_until == 0;
  }

  bool isSought(const SnapshotInfo& info) const {
    const Handover handover = readHandover(site_.repository.load(info));
    return handover.reread_until > 0 && !handover.rereads_when_met;
  }

  void resize(ObjectId id, uint64_t size) {
    const_cast<MemoryFilesystem::Object*>(filesystem_.find(id))->attributes.size = size;
    filesystem_.write(id);
  }

  void makeFile(const Place& place, uint64_t chunks) {
    const ObjectId id = filesystem_.make(place, FileType::kRegular);
    if (chunks > 0) resize(id, chunks * kChunkBytes);
  }

  void change() {
    std::vector<ObjectId> files;
    for (const auto& [id, object] : filesystem_.objects()) {
      if (object.attributes.type == FileType::kRegular && !object.places.empty()) files.push_back(id);
    }
    const ObjectId file = files[draw(files.size())];
    const Place place = *filesystem_.find(file)->places.begin();
    const uint64_t size = filesystem_.find(file)->attributes.size;
    const Place fresh{directories_[draw(directories_.size())], fmt::format("new {}", ++names_)};
    const ObjectId directory = directories_[draw(directories_.size())];
    switch (draw(7)) {
      case 0:
        filesystem_.rename(Place(*filesystem_.find(directory)->places.begin()), fresh);
        break;
      case 1:
        filesystem_.rename(place, fresh);
        break;
      case 2:
        makeFile(fresh, size / kChunkBytes);
        filesystem_.rename(fresh, place);
        break;
      case 3:
        written_.insert(file);
        return resize(file, size + kChunkBytes);
      case 4:
        written_.insert(file);
        return filesystem_.write(file);
      case 5:
        return filesystem_.link(file, fresh);
      default:
        filesystem_.chgrp(file);
    }
  }

  SnapshotInfo night(uint64_t calls, bool changes = false) {
    sleepFor(1h);
    const SnapshotInfo info = Night(site_, {.begin = calls}).run([&] {
      sleepFor(1s);
      if (changes && draw(20) == 0) change();
    });
    site_.parameters.full = false;
    if (!older_runs_.empty()) expectNothingStoredTwice(info);
    return info;
  }

  void expectNothingStoredTwice(const SnapshotInfo& info) {
    const SnapshotRows rows(site_.repository, info);
    for (const auto& [id, pieces] : rows.pieces) {
      const auto record = rows.records.find(id);
      // An unread file may show the copy of the one that it has replaced.
      if (record == rows.records.end() || record->second.old || isStandIn(id) || written_.contains(id)) continue;
      if (std::ranges::any_of(pieces, isOlder())) continue;
      EXPECT_TRUE(stored_.try_emplace(id, pieces).first->second == pieces) << testing::PrintToString(rows.pathsOf(id));
    }
  }

  MemorySite& site_;
  MemoryFilesystem& filesystem_;
  std::mt19937_64 random_;
  std::vector<ObjectId> directories_;
  int names_ = 0;
  std::set<uint64_t> older_runs_;
  std::set<ObjectId> written_;
  std::map<ObjectId, std::vector<ContentRef>> stored_;
};

TEST(Full, OnceItHasEndedNoFileRestsOnOlderContents) {
  for (const uint64_t seed : seeds(200)) {
    const bool logged = seed % 3 == 0;
    const MemoryFilesystem::Options options{
        .logged = logged, .page_entries = 64, .width = 1 + seed % 2, .all_alike = true};
    onSite(seed, options, [&](MemorySite& site, MemoryFilesystem& /*filesystem*/) {
      if (!logged) mount(site, seed % 3 == 1 ? Trust::Ids::kStable : Trust::Ids::kOpenable);
      ManyNights(site, seed).run();
    });
  }
}

}  // namespace
}  // namespace sheaf
