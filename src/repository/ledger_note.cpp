#include "repository/ledger_note.h"

#include <charconv>

#include "repository/sealed_object.h"
#include "store/listing_lag.h"

namespace sheaf {
namespace {

// In the ledger: the key of the note that recorded it. The keys of such notes end in kMutual.
const std::string kOwnNote = "note";
constexpr std::string_view kMutual = ".mutual";

}  // namespace

std::vector<std::string> listLedgerNotes(Store& store) { return awaitKeys(store, stored::kLedgerNotes.folder()); }

// Reading needs no ledger, so a lost note only leaves it unknown. What an init that came too late has left, or a
// transfer that was cut, does not open, and is passed over.
std::string notedLedger(Store& store, const RepositoryAccess& access, const std::vector<std::string>& notes) {
  Sealer sealer(access.key);
  for (auto note = notes.rbegin(); note != notes.rend(); ++note) {
    try {
      return resolveLedger(access.location, getSealed<std::string>(store, sealer, *note));
    } catch (const Error& error) {
      if (error.fault() == Fault::kUnavailable || error.fault() == Fault::kArchived) throw;
    }
  }
  return {};
}

std::string nextNoteKey(const std::vector<std::string>& older) {
  uint64_t last = 0;
  for (const std::string& key : older) {
    uint64_t number = 0;
    std::from_chars(key.data() + stored::kLedgerNotes.prefix.size(), key.data() + key.size(), number);
    last = std::max(last, number);
  }
  return fmt::format("{}{:08}-{}", stored::kLedgerNotes.folder(), last + 1, randomName());
}

// A ledger inside the repository is noted as empty, so that the repository can be moved or copied.
void putNote(Repository& repository, const std::string& key) {
  const RepositoryAccess& access = repository.access();
  putSealed(repository.store(), repository.sealer(), key, access.hasLedgerInside() ? "" : access.ledger);
}

void recordLedger(Repository& repository) {
  const std::vector<std::string> older = listKeys(repository.store(), stored::kLedgerNotes.folder());
  const std::string key = nextNoteKey(older).append(kMutual);
  Ledger& ledger = repository.ledger();
  const Ledger::Value noted = ledger.get(kOwnNote);
  // Two commands at once draw the same number, and of their notes the greater counts.
  const bool is_outdone = noted.bytes > key && noted.bytes.starts_with(key.substr(0, key.find('-')));
  if (!is_outdone && !ledger.swap(kOwnNote, noted.version, key))
    fail(Fault::kFailed, "another command is rebuilding the ledger");
  putNote(repository, key);
  removeWithTwins(repository.store(), older);
}

// Locations prove nothing, since machines may reach one ledger in different ways.
void requireRecordedLedger(Repository& repository) {
  const std::vector<std::string> notes = listKeys(repository.store(), stored::kLedgerNotes.folder());
  if (notes.empty() || !notes.back().ends_with(kMutual) || repository.ledger().get(kOwnNote).bytes >= notes.back())
    return;
  fail(Fault::kFailed,
       "`sheaf rebuild-ledger` has replaced the ledger at {}. Give no --ledger, or run `sheaf rebuild-ledger` to go "
       "back to this one",
       repository.access().ledger);
}

}  // namespace sheaf
