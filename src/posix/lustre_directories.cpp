// The structures are those of Lustre's lustre_user.h and lustre_ioctl.h. In Layout::native they are text:
//
//   @HASH,SERVER[,SERVER...];                   its own server, and then one for each stripe
//   lustre-default:SERVER,HASH,DEPTH,SPREAD;    of its default, unless the count of stripes says it all

#include "posix/lustre_directories.h"

#include <fmt/format.h>
#include <sys/ioctl.h>

#include <climits>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "model/layout_text.h"
#include "model/native_layout.h"
#include "posix/volume.h"

namespace sheaf::posix::lustre {
namespace {

constexpr uint32_t kOwnStriping = 0x0CD20CD0;
constexpr uint32_t kRequest = 0x0CD30CD0;
constexpr uint32_t kRequestWithServers = 0x0CD40CD0;
constexpr uint32_t kOfOneStripe = 0x0CD40CD0;
constexpr uint32_t kAnyServer = UINT32_MAX;
constexpr uint32_t kAsStored = 1;                      // not what the directory inherits
constexpr uint32_t kHashAndOverstriping = 0x0100ffff;  // the other flags are its state
constexpr uint32_t kMostStripes = 2000;
constexpr ByteView kDefaultTag = "lustre-default:";

struct Striping {
  uint32_t magic = kRequest;
  uint32_t count = 0;
  uint32_t server = kAnyServer;
  uint32_t hash = 0;
  uint32_t type = 0;
  uint8_t depth = 0;   // to which a default is inherited; 0 for any
  uint8_t spread = 0;  // to which new directories go to the servers in turn
  char unused[26] = {};
};

struct Fid {
  uint64_t sequence;
  uint32_t object;
  uint32_t version;
};

struct Stripe {
  Fid fid;
  uint32_t unused;
  uint32_t server;
};

struct StripingWithStripes {
  Striping head;
  Stripe stripes[kMostStripes];
};

// The envelope of many of Lustre's ioctls. Its parts follow it, each padded to 8 bytes.
struct Envelope {
  uint32_t size;
  uint32_t version = 0x00010004;
  char unused_1[112] = {};
  uint32_t flags = 2;  // only make it: never stripe one anew that is there
  char unused_2[352] = {};
  uint32_t mode;
  char unused_3[32] = {};
  uint64_t name_size;
  uint64_t unused_4 = 0;
  uint64_t striping_size;
  char unused_5[40] = {};
};
static_assert(sizeof(Striping) == 48 && sizeof(Envelope) == 576);

constexpr unsigned long kGetPath = _IOWR('f', 150, long);
constexpr unsigned long kGetServer = _IOR('f', 175, int);
constexpr unsigned long kGetServerOfFid = _IOWR('f', 248, char[16]);
constexpr unsigned long kMakeStriped = _IOWR('f', 240, Striping);
constexpr unsigned long kGetStriping = _IOWR('f', 241, Striping);
constexpr unsigned long kSetDefault = _IOWR('f', 246, Striping);

// An ioctl needs more than a path, and opening costs two requests. So it is put off until the first.
class Opened {
 public:
  explicit Opened(const Node& node) : node_(node) {}
  int call(unsigned long request, void* argument) {
    if (node_.pathOnly() && !own_) own_ = node_.reopen(O_RDONLY);
    if (node_.pathOnly() && !own_) return errno;
    return ::ioctl(own_ ? own_.fd() : node_.fd(), request, argument) == 0 ? 0 : errno;
  }

 private:
  const Node& node_;
  Node own_;
};

// The client knows each FID's server, and tells it through any open directory. The root of each mount stays open.
std::optional<int> serverOf(const Node& directory, Opened& opened) {
  static std::mutex mutex;
  static std::map<uint64_t, Node> roots;
  const Status status = directory.status(AT_STATX_DONT_SYNC);
  std::unique_lock lock(mutex);
  const auto [root, is_new] = roots.try_emplace(status.stx_mnt_id);
  if (is_new) root->second = Node(::open(mountOf(status).point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY);
  lock.unlock();
  alignas(file_handle) char room[sizeof(file_handle) + MAX_HANDLE_SZ];
  auto* handle = new (room) file_handle{.handle_bytes = MAX_HANDLE_SZ};
  int server = 0;
  if (root->second && ::name_to_handle_at(directory.fd(), "", handle, &server, AT_EMPTY_PATH) == 0) {
    if (server = ::ioctl(root->second.fd(), kGetServerOfFid, handle->f_handle); server >= 0) return server;
  }
  return opened.call(kGetServer, &server) == 0 ? std::optional(server) : std::nullopt;
}

// Root sees in the xattrs, which the client has at hand, whether there is anything to ask for.
bool mayHave(const Node& directory, const char* xattr) {
  return ::geteuid() != 0 || directory.xattr(xattr).has_value();
}

std::vector<uint32_t> numbersIn(ByteView part) {
  std::vector<uint32_t> numbers;
  for (part = part.substr(0, part.find(';')); !part.empty();) {
    if (!layout_text::parse(layout_text::take(part, ','), numbers.emplace_back())) return {};
  }
  return numbers;
}

std::string placementText(const Node& directory, Opened& opened, Layout& layout) {
  const std::optional<int> server = serverOf(directory, opened);
  if (!server) return {};
  const auto own = std::make_unique_for_overwrite<StripingWithStripes>();
  own->head = {.magic = kOwnStriping, .count = kMostStripes};
  // A directory that has been migrated may keep one stripe, which is as good as none.
  const bool striped = mayHave(directory, "trusted.lmv") && opened.call(kGetStriping, own.get()) == 0 &&
                       own->head.magic == kOwnStriping && own->head.count > 1;
  layout.directory_stripes = striped ? std::min(own->head.count, kMostStripes) : 0;
  std::string text = fmt::format("@{},{}", striped ? own->head.hash & kHashAndOverstriping : 0, *server);
  for (uint32_t i = 0; i < layout.directory_stripes; ++i) text += fmt::format(",{}", own->stripes[i].server);
  return text + ';';
}

std::string defaultText(const Node& directory, Opened& opened, Layout& layout) {
  Striping stored{.type = kAsStored};
  if (!mayHave(directory, "trusted.dmv") || opened.call(kGetStriping, &stored) != 0) return {};
  layout.default_directory_stripes = stored.count;
  if (stored.server == kAnyServer && stored.hash == 0 && stored.depth == 0 && stored.spread == 0) return {};
  return fmt::format("{}{},{},{},{};", kDefaultTag, stored.server, stored.hash, stored.depth, stored.spread);
}

Bytes stripingOf(const Striping& head, std::span<const uint32_t> servers = {}) {
  Bytes striping(reinterpret_cast<const char*>(&head), sizeof head);
  for (const uint32_t server : servers) {
    const Stripe stripe{.server = server};
    striping.append(reinterpret_cast<const char*>(&stripe), sizeof stripe);
  }
  return striping;
}

int request(Opened& parent, const Bytes& name, uint32_t mode, const Bytes& striping) {
  const Bytes parts = name + Bytes(8 - name.size() % 8, '\0') + striping + Bytes(-striping.size() % 8, '\0');
  const Envelope envelope{.size = static_cast<uint32_t>(sizeof(Envelope) + parts.size()),
                          .mode = mode,
                          .name_size = name.size() + 1,
                          .striping_size = striping.size()};
  Bytes whole = Bytes(reinterpret_cast<const char*>(&envelope), sizeof envelope) + parts;
  return parent.call(kMakeStriped, whole.data());
}

}  // namespace

void readStriping(const Node& directory, Layout& layout) {
  Opened opened(directory);
  layout.native = placementText(directory, opened, layout) + defaultText(directory, opened, layout);
}

bool isStripe(const Node& directory) {
  const std::optional<Bytes> striping = directory.xattr("trusted.lmv");
  return striping && striping->starts_with(ByteView(reinterpret_cast<const char*>(&kOfOneStripe), sizeof kOfOneStripe));
}

std::vector<ObjectId> stripesOf(const Node& directory) {
  const auto own = std::make_unique_for_overwrite<StripingWithStripes>();
  own->head = {.magic = kOwnStriping, .count = kMostStripes};
  std::vector<ObjectId> ids;
  if (Opened(directory).call(kGetStriping, own.get()) != 0 || own->head.magic != kOwnStriping) return ids;
  for (const Stripe& stripe : std::span(own->stripes, std::min(own->head.count, kMostStripes))) {
    ids.push_back(idOfFid(stripe.fid.sequence, stripe.fid.object, stripe.fid.version));
  }
  return ids;
}

std::optional<Bytes> pathOf(const Node& top, ObjectId id) {
  struct Request {
    Fid fid;
    uint64_t record = UINT64_MAX;
    uint32_t link = 0;
    uint32_t room = PATH_MAX;
    char path[PATH_MAX] = {};
  } request{.fid = {id.high, static_cast<uint32_t>(id.low >> 32), static_cast<uint32_t>(id.low)}};
  const int error = Opened(top).call(kGetPath, &request);
  // ENODATA: it has been removed, and someone holds it open.
  if (error == ENOENT || error == ENODATA) return std::nullopt;
  if (error != 0) refuseErrno(error);
  // Where the way passes from one server to another, a stripe leaves an empty name.
  Bytes path;
  for (ByteView rest = request.path; !rest.empty();) {
    if (const ByteView name = layout_text::take(rest, '/'); !name.empty()) path = joinPath(path, name);
  }
  return path;
}

ByteView afterStriping(ByteView native) {
  native = withoutPlacement(native);
  return native.starts_with(kDefaultTag) ? native.substr(native.find(';') + 1) : native;
}

// It asks for the saved servers, then for any, and then for no striping at all, which any user may have.
int makeDirectory(const Node& parent, const Bytes& name, uint32_t mode, const Layout& layout) {
  Opened opened(parent);
  const ByteView placement = placementOf(layout.native);
  const std::vector<uint32_t> saved = numbersIn(placement.substr(placement.empty() ? 0 : 1));
  Striping head{.count = std::max(layout.directory_stripes, 1U), .hash = saved.empty() ? 0 : saved[0]};
  int error = EINVAL;
  if (saved.size() >= 2) {
    Striping placed = head;
    placed.server = saved[1];
    if (saved.size() > 2) placed.magic = kRequestWithServers;
    error = request(opened, name, mode, stripingOf(placed, std::span(saved).subspan(2)));
  }
  if (error != 0 && error != EEXIST) error = request(opened, name, mode, stripingOf(head));
  if (error != 0 && error != EEXIST) error = ::mkdirat(parent.fd(), name.c_str(), mode) == 0 ? 0 : errno;
  return error;
}

int makeForeignDirectory(const Node& parent, const Bytes& name, uint32_t mode, ByteView description) {
  Opened opened(parent);
  return request(opened, name, mode, Bytes(description));
}

int writeDefaultStriping(const Node& directory, const Layout& layout) {
  Opened opened(directory);
  Layout now;
  ByteView wanted = withoutPlacement(layout.native);
  wanted.remove_suffix(afterStriping(wanted).size());
  if (defaultText(directory, opened, now) == wanted &&
      now.default_directory_stripes == layout.default_directory_stripes) {
    return 0;
  }
  Striping head{.count = layout.default_directory_stripes};
  if (const std::vector<uint32_t> saved = numbersIn(wanted.substr(wanted.find(':') + 1)); saved.size() == 4) {
    std::tie(head.server, head.hash, head.depth, head.spread) = std::tie(saved[0], saved[1], saved[2], saved[3]);
  }
  return opened.call(kSetDefault, &head);
}

}  // namespace sheaf::posix::lustre
