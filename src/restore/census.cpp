#include "restore/census.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <bit>

#include "base/codec.h"
#include "restore/plan.h"

namespace sheaf::restoring {
namespace {

constexpr size_t kHalfBytes = 4;
constexpr size_t kEntryBytes = CensusEntry::kKeyBytes + 2 * kHalfBytes;
constexpr size_t kBytesInName = 7 * kEntryBytes;
// On average, a page has between half as many and this many.
constexpr uint64_t kPageEntries = 512;
constexpr size_t kCachedPages = 2048;
constexpr ByteView kDoubt = "doubtful";
constexpr ByteView kFree = "was free";
static_assert(kDoubt.size() == 2 * kHalfBytes && kFree.size() == 2 * kHalfBytes);
constexpr ByteView kEntry = "counted ";
constexpr ByteView kGap = "the census has a gap";

Bytes hashOf(ByteView bytes, size_t size) {
  Bytes hash;
  Encoder(hash).fixed64(XXH3_64bits(bytes.data(), bytes.size()));
  return hash.substr(0, size);
}

Bytes keyOf(ObjectId directory, ByteView name) {
  return hashOf(encode(directory) + Bytes(name), CensusEntry::kKeyBytes);
}

CensusEntry entryOf(ObjectId directory, ByteView name, const TargetObject& object, const Sighting& seen) {
  const ObjectId id = object.hasLastingId() ? object.handle().id : ObjectId{};
  return {keyOf(directory, name),
          hashOf(encode(id) + encode(seen.looks), kHalfBytes) + hashOf(encode(seen.ctime), kHalfBytes)};
}

Census::Finding compare(ByteView page, const CensusEntry& now) {
  for (; page.size() >= kEntryBytes; page.remove_prefix(kEntryBytes)) {
    if (!page.starts_with(now.key)) continue;
    const ByteView was = page.substr(CensusEntry::kKeyBytes, 2 * kHalfBytes);
    if (was == now.value) return Census::kSame;
    if (was == kDoubt) return Census::kDoubted;
    return now.value.starts_with(was.substr(0, kHalfBytes)) ? Census::kSameButCtime : Census::kOther;
  }
  return Census::kUncounted;
}

Layout layoutOf(CensusPage page, const Clocks& clocks) {
  const auto& servers = clocks.shown.data;
  if (servers.empty()) return {};
  const uint32_t server = std::next(servers.begin(), static_cast<int>(page.number % servers.size()))->first;
  return {{{.end = UINT64_MAX, .stripe_size = kMiB, .stripe_count = 1, .servers = {server}}}};
}

// Returns 0 or an errno.
int writeAsFile(const Staging::Slot& slot, TargetObject& directory, ByteView name, const Bytes& entries,
                const Layout& layout) try {
  const uint64_t size = entries.size();
  const std::unique_ptr<TargetObject> file = slot.directory().create(
      slot.name(), {.type = FileType::kRegular, .mode = S_IRUSR | S_IWUSR, .size = size, .layout = layout},
      {.directory = &directory, .name = name, .needs_its_servers = true});
  requireSuccess(file ? 0 : EEXIST);
  file->write({{{0, size}}, entries}, size);
  file->close();
  return slot.directory().move(slot.name(), directory, name, TargetObject::IfTaken::kReplace);
} catch (const TargetError& failure) {
  return failure.error;
}

// A target without room for data may still take names, and a repair may need no more.
void writeAsNames(TargetObject& directory, ByteView name, ByteView entries) {
  directory.create(name, {.type = FileType::kDirectory, .mode = S_IRWXU}, {});
  const std::unique_ptr<TargetObject> page = directory.lookUp(name);
  requireSuccess(page ? 0 : ENOENT);
  for (size_t at = 0; at < entries.size() && page->type() == FileType::kDirectory; at += kBytesInName) {
    const Bytes some = toHex(entries.substr(at, kBytesInName));
    if (const auto file = page->create(some, {.type = FileType::kRegular, .mode = S_IRUSR}, {page.get(), some}))
      file->close();
  }
}

Bytes readPage(TargetObject& page) {
  if (page.type() != FileType::kDirectory) return page.read({0, page.status().size});
  Bytes entries;
  page.list([&](ByteView some) {
    entries += fromHex(some);
    return true;
  });
  return entries;
}

}  // namespace

CensusEntry CensusEntry::ofName(ObjectId directory, ByteView name, const TargetObject& holder,
                                const Attributes& status) {
  return entryOf(directory, name, holder, status.type == FileType::kDirectory ? Sighting() : Sighting::of(status));
}

CensusEntry CensusEntry::ofFreeName(ObjectId directory, ByteView name) {
  return {keyOf(directory, name), Bytes(kFree)};
}

CensusEntry CensusEntry::ofPlace(ObjectId parent, ByteView name, const TargetObject& directory) {
  return entryOf(parent, Bytes(name) + '/', directory, {});
}

CensusEntry CensusEntry::ofObject(const TargetObject& object, const Attributes& status) {
  return entryOf(object.handle().id, "", object, Sighting::of(status));
}

void CensusEntry::doubt() { value = kDoubt; }

uint32_t CensusPage::bitsFor(uint64_t entries) { return std::bit_width(entries / kPageEntries); }

CensusPage CensusPage::of(ByteView key, uint32_t bits) {
  return {bits, bits == 0 ? 0 : Decoder(key).fixed64() >> (64 - bits)};
}

Bytes CensusPage::firstKey() const {
  Bytes key;
  if (number >> bits == 0) Encoder(key).fixed64(bits == 0 ? 0 : number << (64 - bits));
  return key;
}

Census::Census(Staging& own, ByteView snapshot, std::set<Bytes>* unwritten)
    : stagings_{&own}, whole_("a whole census for " + Bytes(snapshot)), unwritten_(unwritten) {}

void Census::addNote(ByteView note) { unwritten_ != nullptr ? void(unwritten_->emplace(note)) : own().addNote(note); }

bool Census::hasNote(ByteView note) {
  return (unwritten_ != nullptr && unwritten_->contains(Bytes(note))) || own().hasNote(note);
}

void Census::noteGap() { addNote(kGap); }

bool Census::write(Area area, CensusPage page, const Bytes& entries, const Clocks& clocks) try {
  writePage(area, page, entries, clocks);
  return true;
} catch (const TargetError& failure) {
  if (failure.error != ENOSPC && failure.error != EDQUOT) throw;
  return false;
}

void Census::writePage(Area area, CensusPage page, const Bytes& entries, const Clocks& clocks) {
  if (unwritten_ != nullptr) {
    for (size_t at = 0; at < entries.size(); at += kEntryBytes)
      addNote(Bytes(kEntry) + entries.substr(at, kEntryBytes));
    return;
  }
  const std::unique_ptr<TargetObject> directory = own().makeCensus(area, page.bits);
  const Bytes name = std::to_string(page.number);
  // A few files are often restored to a quota that has room for just one more.
  if (entries.size() <= kBytesInName) return writeAsNames(*directory, name, entries);
  const Staging::Slot slot = own().take(area, {directory.get(), name}, Staging::Tenure::kThisCall, {});
  const int error = writeAsFile(slot, *directory, name, entries, layoutOf(page, clocks));
  if (error == 0) return;
  slot.discard();
  requireSuccess(error == ENOSPC || error == EDQUOT || error == EISDIR ? 0 : error);
  writeAsNames(*directory, name, entries);
}

void Census::open() {
  if (is_open_) return;
  const Budget::Lease permit = opening_.take();
  if (is_open_) return;
  volumes_.clear();
  for (Staging* staging : stagings_) {
    staging->forEachCensus([&](std::unique_ptr<TargetObject> directory, uint32_t bits) {
      volumes_.push_back({std::move(directory), bits});
    });
  }
  if ((elsewhere_ || isWhole()) && !own().hasNote(kGap)) if_absent_ = kAbsent;
  is_open_ = true;
}

std::shared_ptr<const Bytes> Census::read(size_t volume, uint64_t page) {
  if (const auto cached = pages_.find({volume, page}); cached != pages_.end()) return cached->second;
  Bytes entries;
  // Another restore takes its census away when it ends.
  unlessGone([&] {
    if (const auto file = volumes_[volume].directory->lookUp(std::to_string(page))) entries = readPage(*file);
  });
  if (pages_.size() >= kCachedPages) pages_.erase(pages_.begin());
  return pages_[{volume, page}] = std::make_shared<const Bytes>(std::move(entries));
}

Census::Finding Census::find(const CensusEntry& now) {
  open();
  Finding finding = if_absent_;
  if (unwritten_ != nullptr) {
    const auto entry = unwritten_->lower_bound(Bytes(kEntry) + now.key);
    if (entry != unwritten_->end() && entry->starts_with(kEntry))
      finding = std::max(finding, compare(entry->substr(kEntry.size()), now));
  }
  if (const std::optional<Bytes> value = elsewhere_ ? elsewhere_(now.key) : std::nullopt)
    finding = std::max(finding, compare(now.key + *value, now));
  for (size_t i = 0; i < volumes_.size(); ++i)
    finding = std::max(finding, compare(*read(i, CensusPage::of(now.key, volumes_[i].bits).number), now));
  return finding;
}

}  // namespace sheaf::restoring
