#include "upkeep/check/damage_met.h"

#include "base/warnings.h"
#include "browse/file_reader.h"
#include "upkeep/check/notes.h"

namespace sheaf {
namespace {

constexpr size_t kMostPacks = 100'000;

}  // namespace

void DamageMet::add(SnapshotReader& snapshot, const std::function<Bytes()>& path) {
  met_ = true;
  if (packs_.size() == kMostPacks) return;
  try {
    const std::optional<SnapshotEntry> file = snapshot.find(path());
    if (!file || file->record.attributes.type != FileType::kRegular) return;
    forEachPiece(snapshot, file->id, file->record, {0, file->record.attributes.size}, [&](const FilePiece& piece) {
      if (piece.chunk.content.size > 0) packs_.insert(piece.chunk.content.pack);
      return packs_.size() < kMostPacks;
    });
  } catch (const Error& error) {
    // Every check reads the whole catalog.
    untraced_ |= error.fault() != Fault::kDamaged;
  }
}

void DamageMet::tell(Repository& repository) const {
  if (!met_) return;
  bool noted = !untraced_ && packs_.size() < kMostPacks;
  try {
    if (!packs_.empty()) addSuspects(repository, {packs_.begin(), packs_.end()});
  } catch (const Error&) {
    // A reader need not be able to write.
    noted = false;
  }
  warnUser(fmt::format(
      "`sheaf check{0}` names what is damaged, and has the next backup store it again; `sheaf check{0} --repair --from "
      "COPY` mends it",
      noted ? "" : " --read-data"));
}

}  // namespace sheaf
