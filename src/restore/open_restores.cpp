#include "restore/open_restores.h"

#include <filesystem>

#include "base/process.h"
#include "base/retry.h"
#include "format/tagged.h"
#include "repository/holds.h"
#include "repository/listing.h"
#include "restore/worker.h"
#include "target/posix/spellings.h"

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
    visit(optional(8), &OpenRestore::overwritten);
    visit(optional(9), &OpenRestore::came_later);
    visit(optional(10), &OpenRestore::filesystem);
    visit(optional(11), &OpenRestore::host);
    visit(optional(12), &OpenRestore::is_small);
    visit(optional(13), &OpenRestore::top);
  }
};

void OpenRestore::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void OpenRestore::decodeFrom(Decoder& in) { tagged::get(in, *this); }

OpenRestore OpenRestore::of(const RestoreParameters& parameters) {
  return {.name = parameters.staging.restore,
          .snapshot = parameters.snapshot.id,
          .target = parameters.target.location,
          .root = encode(parameters.root.handle.id) + parameters.filesystem,
          .began = parameters.began.value_or(Time{}),
          .holder = parameters.record.holder,
          .overwritten = parameters.overwritten,
          .came_later = parameters.record.came_later,
          .filesystem = parameters.filesystem,
          .host = parameters.host,
          .top = parameters.wishes.top};
}

namespace {

bool hasRecordOf(const OpenRestore& other, const std::string& place) {
  return isTargetDirectory(place + '/' + restoring::topNameOf(other.name));
}

// Another machine has other paths and other device numbers, so only the record that it has left shows its target.
std::optional<std::string> findByRecord(const OpenRestore& other, const RestoreParameters& own) {
  const std::string& location = own.target.location;
  std::vector<std::string> places{location};
  const size_t root = location.starts_with('/') ? 0 : location.find('/', location.find("//") + 2);
  for (size_t slash = root; slash != std::string::npos; slash = location.find('/', slash + 1))
    places.push_back(location.substr(0, std::max<size_t>(slash, 1)));
  for (size_t slash = other.target.find('/'); slash != std::string::npos; slash = other.target.find('/', slash + 1))
    places.push_back(location + other.target.substr(slash));
  if (pathWithin(other.top, own.wishes.top))
    places.push_back(location + '/' + normalPath(other.top.substr(own.wishes.top.size())));
  const auto found = std::ranges::find_if(places, [&](const std::string& place) { return hasRecordOf(other, place); });
  return found == places.end() ? std::nullopt : std::optional(*found);
}

// Whether only a part of a tree is mounted here, and the rest may hold a directory from which `way` leads to the
// target.
bool cannotSeeUp(const OpenRestore& other, Target& target, const std::string& location, const Bytes& way,
                 const posix::Spellings& spellings) {
  std::filesystem::path above = location;
  for (size_t names = splitPath(way).size(); names > 0; --names) above = above.parent_path();
  bool cannot = false;
  std::ignore = restoring::catchTrouble({}, [&] {
    const auto own = restoring::openObject(target, target.root(), FileType::kDirectory);
    const std::optional<std::string> inner = spellings.inPartialMount(location);
    const bool fits = inner && (inner->ends_with('/' + way) || ('/' + way).ends_with(*inner));
    if (own->isLocal() && (!fits || hasRecordOf(other, other.target))) return;
    const std::unique_ptr<Target> outer = openTarget({above});
    cannot = own->liesApartFrom(*restoring::openObject(*outer, outer->root(), FileType::kDirectory));
  });
  return cannot;
}

bool overlap(const std::string& one, const std::string& other) {
  return pathWithin(normalPath(one), normalPath(other)) || pathWithin(normalPath(other), normalPath(one));
}

// What those paths cover of `top`, as paths from there.
std::vector<Bytes> partsOf(const Bytes& top, const std::vector<Bytes>& paths) {
  std::vector<Bytes> parts;
  for (const Bytes& path : paths) {
    if (pathWithin(top, path)) coverPath(parts, "");
    if (pathWithin(path, top)) coverPath(parts, normalPath(path.substr(top.size())));
  }
  return parts;
}

// False unless a bind mount hides that one target holds the other.
bool respell(OpenRestore& other, const std::string& location, const posix::Spellings& spellings) {
  const auto spell_within = [&](const std::string& inner, const std::string& outer, std::string& spelled) {
    const std::vector<std::string> paths = spellings.of(inner);
    const auto found =
        std::ranges::find_if(paths, [&](const auto& path) { return posix::pathBelow(outer, path).has_value(); });
    if (found != paths.end()) spelled = *found;
    return found != paths.end();
  };
  return spell_within(other.target, location, other.target) || spell_within(location, other.target, other.own_target);
}

// What bind mounts show at or below `location` of all that the other may replace.
std::vector<Bytes> boundParts(const OpenRestore& other, const std::string& location,
                              const posix::Spellings& spellings) {
  std::vector<Bytes> shown;
  for (const Bytes& path : other.overwritten) {
    for (const std::string& top : spellings.ofAllBelow('/' + normalPath(joinPath(other.target, path))))
      shown.push_back(normalPath(top));
  }
  return partsOf(normalPath(location), shown);
}

}  // namespace

void seeFromHere(OpenRestore& other, Target* target, const RestoreParameters& own) {
  const std::string& location = own.target.location;
  other.target = spelledAs(location, other.target);
  if (target == nullptr || other.overwritten.empty() || own.overwritten.empty() || overlap(location, other.target))
    return;
  if (const std::optional<std::string> found = findByRecord(other, own)) {
    other.target = *found;
  } else {
    if (!location.starts_with('/')) return;
    const posix::Spellings spellings;
    const bool has_these_mounts = other.host == own.host && other.target.starts_with('/');
    if (has_these_mounts && respell(other, location, spellings)) return;
    std::vector<Bytes> parts = has_these_mounts ? boundParts(other, location, spellings) : std::vector<Bytes>();
    if (parts.empty() && pathWithin(own.wishes.top, other.top)) {
      // It may be at work above what is mounted here, and nothing here could show that it is not.
      const Bytes way = normalPath(own.wishes.top.substr(other.top.size()));
      if (cannotSeeUp(other, *target, location, way, spellings)) parts = partsOf(way, other.overwritten);
    }
    if (parts.empty()) return;
    other.target = location;
    other.overwritten = std::move(parts);
  }
  other.host = own.host;
  if (other.target == location) other.root = OpenRestore::of(own).root;
}

void coverPath(std::vector<Bytes>& cover, ByteView path) {
  constexpr size_t kMostPaths = 64;
  if (std::ranges::any_of(cover, [&](const Bytes& each) { return pathWithin(path, each); })) return;
  for (Bytes added(path);;) {
    std::erase_if(cover, [&](const Bytes& each) { return pathWithin(each, added); });
    cover.push_back(added);
    if (cover.size() <= kMostPaths) return;
    const auto depth = [](const Bytes& each) { return std::ranges::count(each, '/'); };
    added = normalPath(joinPath(*std::ranges::max_element(cover, {}, depth), ".."));
  }
}

namespace {

// A store that serves reads and blocks writes must not hold up a small restore.
constexpr Duration kPatienceOfSmall = 5s;
constexpr const char* kSmall = ".small";

}  // namespace

void holdForRestore(Repository& repository, const RestoreParameters& parameters, bool is_small) {
  OpenRestore restore = OpenRestore::of(parameters);
  restore.is_small = is_small;
  // A small one that replaces nothing is no concern of other restores.
  const bool is_told = !is_small || parameters.overwrite != Overwrite::kNever;
  const auto hold = [&](const std::string& holder, Time lapses) {
    holdForRun(repository, parameters.snapshot, holder, std::string(kHeldForRestore) + parameters.target.location,
               is_told ? encode(restore) : Bytes(), lapses);
  };
  if (!is_small) return hold(parameters.holder, {});
  within(kPatienceOfSmall, [&] { hold(parameters.holder + kSmall, {wallClock().seconds + kSmallRestoreLasts / 1s}); });
}

void releaseForRestore(Repository& repository, const std::string& holder, const std::string& source, bool is_small) {
  if (!is_small) return releaseForRun(repository, holder, source);
  within(kPatienceOfSmall, [&] { releaseForRun(repository, holder + kSmall, source); });
}

void releaseAllForRestore(Repository& repository, const RestoreParameters& parameters) {
  for (const bool is_small : {false, true})
    releaseForRestore(repository, parameters.holder, parameters.snapshot.source, is_small);
}

std::vector<OpenRestore> restoresWithHolds(Repository& repository) {
  std::vector<OpenRestore> restores;
  for (const Hold& hold : holdsOfRestores(repository)) {
    if (hold.lapses == Time{} || hold.lapses > wallClock()) restores.push_back(decode<OpenRestore>(hold.restore));
  }
  return restores;
}

bool isHeld(Repository& repository, const RestoreParameters& parameters) {
  return std::ranges::count(restoresWithHolds(repository), parameters.staging.restore, &OpenRestore::name) > 0;
}

}  // namespace sheaf
