#include "store/inventory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <charconv>
#include <cstring>

#include "base/descriptor.h"
#include "store/backends.h"
#include "store/forwarding.h"
#include "store/http/message.h"
#include "store/key.h"

namespace sheaf {
namespace {

constexpr std::string_view kTitle = "sheaf-inventory-1";

ByteView takeUpTo(ByteView& text, char end) {
  const ByteView taken = text.substr(0, text.find(end));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

ByteView takeLine(ByteView& text) {
  const ByteView line = takeUpTo(text, '\n');
  return line.substr(0, line.size() - (line.ends_with('\r') ? 1 : 0));
}

bool takeNumber(ByteView& line, uint64_t& number) {
  const ByteView word = takeUpTo(line, ' ');
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), number);
  return error == std::errc() && end == word.data() + word.size();
}

bool takeTime(ByteView& line, int64_t& seconds) {
  const std::optional<int64_t> time = parseLockTime(takeUpTo(line, ' '));
  seconds = time.value_or(0);
  return time.has_value();
}

class InventoryStore final : public ForwardingStore {
 public:
  InventoryStore(std::unique_ptr<Inventory> inventory, std::unique_ptr<Store> versions)
      : ForwardingStore(*versions), inventory_(std::move(inventory)), versions_(std::move(versions)) {}

  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    listSome(folder, {}, SIZE_MAX, visit);
  }

  std::optional<std::string> listSome(const std::string& folder, const std::string& after, size_t most,
                                      const std::function<void(const Entry&)>& visit) override {
    ByteView lines = inventory_->from(std::max(folder, after + '\0'));
    for (size_t listed = 1;; ++listed) {
      const std::optional<StoredVersion> version = inventory_->next(lines);
      if (!version || !version->key.starts_with(folder)) return std::nullopt;
      visit({version->key, version->size});
      if (listed >= most) return version->key;
      yieldIfBusy();
    }
  }

  bool listsInOrder() const override { return true; }
  void listThoroughly(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    list(folder, visit);
  }
  Duration listingLag() const override { return {}; }
  std::vector<OpenUpload> openUploads() override { return {}; }

  void put(const std::string& /*key*/, ByteView /*bytes*/) override { refuse(); }
  bool putIfAbsent(const std::string& /*key*/, ByteView /*bytes*/) override { refuse(); }
  bool refusesSecondWriter(const std::string& /*spare_key*/) override { refuse(); }
  std::unique_ptr<Upload> begin(const std::string& /*key*/) override { refuse(); }
  void dropUpload(const OpenUpload& /*upload*/) override { refuse(); }
  bool purge(const std::string& /*key*/) override { refuse(); }
  void remove(const std::vector<std::string>& keys) override {
    for (const std::string& key : keys) {
      if (inventory_->find(key)) refuse();
    }
  }

 private:
  [[noreturn]] static void refuse() { fail(Fault::kDenied, "nothing can be written through an inventory"); }

  std::unique_ptr<Inventory> inventory_;
  std::unique_ptr<Store> versions_;
};

}  // namespace

std::string InventoryHeading::line() const {
  return fmt::format("{} {:012} {} {}\n", kTitle, objects, formatLockTime(first_expiry), formatLockTime(last_expiry));
}

std::optional<InventoryHeading> InventoryHeading::parse(std::string_view text) {
  ByteView line = takeLine(text);
  InventoryHeading heading;
  // An editor may have put a byte order mark before it.
  const bool sound = takeUpTo(line, ' ').ends_with(kTitle) && takeNumber(line, heading.objects) &&
                     takeTime(line, heading.first_expiry) && takeTime(line, heading.last_expiry);
  return sound ? std::optional(heading) : std::nullopt;
}

std::string inventoryLine(const StoredVersion& version) {
  if (version.id.empty() || (version.id + version.etag).find_first_of(" \r\n") != std::string::npos)
    fail(Fault::kFailed, "the store gives {} no version id, or an id or an ETag with white space", version.key);
  return fmt::format("{} {} {} {} {}\n", version.key, version.id, version.size, version.etag,
                     formatLockTime(version.locked_until));
}

Inventory::Inventory(std::string path) : path_(std::move(path)) {
  const Descriptor file(::open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0) refuse(std::strerror(errno));
  if (!S_ISREG(status.st_mode)) refuse("it is no regular file");
  if (status.st_size == 0) refuse("it is empty");
  const void* const start = ::mmap(nullptr, status.st_size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (start == MAP_FAILED) refuse(std::strerror(errno));
  lines_ = text_ = {static_cast<const char*>(start), static_cast<size_t>(status.st_size)};
  takeLine(lines_);
  lines_ = lines_.substr(0, lines_.find_last_not_of("\r\n") + 1);
}

Inventory::~Inventory() { ::munmap(const_cast<char*>(text_.data()), text_.size()); }

InventoryHeading Inventory::heading() const {
  const std::optional<InventoryHeading> heading = InventoryHeading::parse(text_);
  if (!heading) refuse("it does not begin as those do that `sheaf lock` writes");
  return *heading;
}

void Inventory::verify() const {
  const uint64_t expected = heading().objects;
  uint64_t objects = 0;
  std::string last;
  for (ByteView lines = lines_; std::optional<StoredVersion> version = next(lines); ++objects) {
    if (version->key <= last) refuse(fmt::format("the line of {} is out of order", version->key));
    last = std::move(version->key);
  }
  if (objects != expected) refuse(fmt::format("it has {} objects, and should have {}", objects, expected));
}

std::optional<StoredVersion> Inventory::find(std::string_view key) const {
  ByteView lines = from(key);
  std::optional<StoredVersion> found = next(lines);
  return found && found->key == key ? found : std::nullopt;
}

ByteView Inventory::from(std::string_view key) const {
  // Both are where a line starts, or the end.
  size_t low = 0;
  size_t high = lines_.size();
  while (low < high) {
    const size_t start = lines_.substr(0, (low + high) / 2).rfind('\n') + 1;
    ByteView rest = lines_.substr(start);
    ByteView line = takeLine(rest);
    if (takeUpTo(line, ' ') < key) {
      low = lines_.size() - rest.size();
    } else {
      high = start;
    }
  }
  return lines_.substr(low);
}

std::optional<StoredVersion> Inventory::next(ByteView& lines) const {
  if (lines.empty()) return std::nullopt;
  const ByteView whole = takeLine(lines);
  ByteView line = whole;
  StoredVersion version{.key = std::string(takeUpTo(line, ' ')), .id = std::string(takeUpTo(line, ' '))};
  const bool has_size = takeNumber(line, version.size);
  version.etag = takeUpTo(line, ' ');
  if (!isKey(version.key) || version.id.empty() || !has_size || !takeTime(line, version.locked_until))
    refuse(fmt::format("the line \"{}\" is damaged or cut short", printable(whole)));
  return version;
}

void Inventory::refuse(std::string_view why) const {
  fail(Fault::kUsage, "cannot use the inventory {}: {}", path_, why);
}

std::unique_ptr<Store> readThroughInventory(const std::string& path,
                                            const std::function<std::unique_ptr<Store>(VersionChoice)>& open) {
  auto inventory = std::make_unique<Inventory>(path);
  std::unique_ptr<Store> versions = open([&inventory = *inventory](const std::string& key) {
    const std::optional<StoredVersion> version = inventory.find(key);
    if (!version) failMissingObject(key);
    return version->id;
  });
  return std::make_unique<InventoryStore>(std::move(inventory), std::move(versions));
}

}  // namespace sheaf
