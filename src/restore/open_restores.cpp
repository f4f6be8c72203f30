#include "restore/open_restores.h"

#include "format/tagged.h"
#include "repository/holds.h"
#include "repository/listing.h"

namespace sheaf {

template <>
struct tagged::Schema<OpenRestore> {
  static void fields(const auto& visit) {
    visit(required(1), &OpenRestore::name);
    visit(required(2), &OpenRestore::snapshot);
    visit(required(3), &OpenRestore::target);
    visit(optional(4), &OpenRestore::root);
    visit(optional(5), &OpenRestore::overwrites);
    visit(optional(6), &OpenRestore::began);
    visit(optional(7), &OpenRestore::holder);
  }
};

void OpenRestore::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void OpenRestore::decodeFrom(Decoder& in) { tagged::get(in, *this); }

OpenRestore OpenRestore::of(const RestoreParameters& parameters) {
  return {.name = parameters.staging.restore,
          .snapshot = parameters.snapshot.id,
          .target = parameters.target.location,
          .root = encode(parameters.root.handle.id) + parameters.filesystem,
          .overwrites = parameters.overwrites,
          .began = parameters.began.value_or(Time{}),
          .holder = parameters.record.holder};
}

void holdForRestore(Repository& repository, const RestoreParameters& parameters) {
  holdForRun(repository, parameters.snapshot, parameters.holder, "being restored to " + parameters.target.location,
             encode(OpenRestore::of(parameters)));
}

std::vector<OpenRestore> restoresWithHolds(Repository& repository) {
  std::vector<OpenRestore> restores;
  for (const Hold& hold : holdsOfRestores(repository)) restores.push_back(decode<OpenRestore>(hold.restore));
  return restores;
}

}  // namespace sheaf
