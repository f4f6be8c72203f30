#include "target/simfs/workshops.h"

#include "base/error.h"
#include "simfs/client/protocol.h"

namespace sheaf {
namespace {

using simfs::Errno;
using simfs::Id;

constexpr size_t kRemovedAtOnce = 1024;
// The yard, a workshop and a file.
constexpr int kMaxDepth = 3;
// A late process can only put things in as fast as they are taken out.
constexpr int kMaxSweeps = 10'000;

}  // namespace

void SimfsWorkshops::check(Errno error) const {
  if (error != 0) failSystem("cannot keep temporary files in the target " + options_.location, error);
}

Id SimfsWorkshops::lookUp(Id directory, ByteView name) {
  simfs::Entry entry;
  const Errno error = directory == 0 ? ENOENT : client_.lookUp(directory, name, entry);
  if (error == ENOENT) return 0;
  check(error);
  return entry.id;
}

Id SimfsWorkshops::find(Workshop workshop) { return lookUp(lookUp(root_, yard_), workshopName(options_, workshop)); }

Id SimfsWorkshops::recall(Workshop workshop) {
  if (!found_.contains(workshop)) {
    const Budget::Lease turn = finder_.take();
    if (!found_.contains(workshop)) found_.emplace(workshop, find(workshop));
  }
  return found_.at(workshop);
}

void SimfsWorkshops::changeRoot(const std::function<bool()>& change) {
  simfs::Inode before;
  check(client_.getAttributes(root_, before));
  if (change() && keepsOwnTime(options_, before.attributes.mode)) {
    check(client_.setAttributes(root_, {.mtime = before.attributes.mtime.seconds}));
  }
}

void SimfsWorkshops::make() {
  Attributes attributes{.type = FileType::kDirectory, .mode = 0700};
  simfs::File made;
  changeRoot([&] {
    const Errno error = client_.create(root_, yard_, attributes, true, simfs::Access::kRead, made);
    if (error != EEXIST) check(error);
    return error == 0;
  });
  const Id yard = lookUp(root_, yard_);
  attributes.layout.directory_stripes = simfs::kMaxServers;
  for (const Workshop each : {Workshop::kFiles, Workshop::kLinks}) {
    check(client_.create(yard, workshopName(options_, each), attributes, true, simfs::Access::kRead, made));
  }
  found_.clear();
}

std::vector<simfs::ListedEntry> SimfsWorkshops::someEntries(Id directory) {
  simfs::Page page;
  // Another process may be removing it too.
  const Errno error = directory == 0 ? ENOENT : client_.list(directory, 0, kRemovedAtOnce, page);
  if (error != ENOENT) check(error);
  return std::move(page.entries);
}

// NOLINTNEXTLINE(misc-no-recursion): at most kMaxDepth deep
void SimfsWorkshops::removeTree(Id parent, ByteView name, int depth) {
  for (int sweep = 0; sweep < kMaxSweeps; ++sweep) {
    const Errno error = client_.unlink(parent, name);
    if (error == ENOENT) return;
    if (error != ENOTEMPTY || depth >= kMaxDepth) return check(error);
    const Id directory = lookUp(parent, name);
    const auto entries = someEntries(directory);
    parallelFor(entries.size(), kRemovedAtOnce, [&](size_t i) { removeTree(directory, entries[i].name, depth + 1); });
  }
  check(ENOTEMPTY);
}

void SimfsWorkshops::keepOnly(const std::string& attempt) {
  const Id yard = lookUp(root_, yard_);
  for (const simfs::ListedEntry& entry : someEntries(yard)) {
    if (!isWorkshopOf(attempt, entry.name)) removeTree(yard, entry.name, 2);
  }
  removeEmptyYard();
}

void SimfsWorkshops::clear(Workshop workshop) {
  const Id yard = lookUp(root_, yard_);
  if (yard == 0) return;
  removeTree(yard, workshopName(options_, workshop), 2);
  if (workshop == Workshop::kLinks) removeEmptyYard();
}

void SimfsWorkshops::removeEmptyYard() {
  changeRoot([this] {
    const Errno error = client_.unlink(root_, yard_);
    if (error != ENOENT && error != ENOTEMPTY) check(error);
    return error == 0;
  });
}

// The first number in a name picks its stripe. So the file is made where it will stay, and the rename
// needs one server.
Bytes SimfsWorkshops::freshName(Id workshop, Id directory, ByteView name) {
  const uint32_t servers = simfs::stripesOf(workshop);
  const uint32_t stripe = simfs::serverOfName(directory, name, servers) + servers - simfs::serverOf(workshop);
  return fmt::format("{}-{}-{:x}", stripe, process_, next_name_++);
}

}  // namespace sheaf
