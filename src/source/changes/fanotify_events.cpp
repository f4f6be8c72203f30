#include "source/changes/fanotify_events.h"

#include <fcntl.h>
#include <sys/fanotify.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cstring>

namespace sheaf::posix {
namespace {

// Writes are left out: watching them would slow every write on the filesystem, and the close tells enough.
constexpr uint64_t kEvents =
    FAN_CREATE | FAN_DELETE | FAN_RENAME | FAN_MOVE_SELF | FAN_ATTRIB | FAN_CLOSE_WRITE | FAN_ONDIR;
// An event can be merged only into one that is still queued, so this need only outlast the queue.
constexpr size_t kLinkedPerGeneration = 1 << 18;
constexpr size_t kMostOpenRenames = 1 << 16;
// Each rename of a directory may ask after all that are queued, which would take minutes for a long queue.
constexpr size_t kMostProbesPerRead = 2048;

Descriptor makeGroup() {
  return Descriptor(::fanotify_init(
      FAN_CLASS_NOTIF | FAN_CLOEXEC | FAN_NONBLOCK | FAN_REPORT_DFID_NAME_TARGET | FAN_REPORT_TID, O_RDONLY));
}

template <typename T>
T headerOf(ByteView bytes) {
  T header{};
  std::memcpy(&header, bytes.data(), std::min(sizeof header, bytes.size()));
  return header;
}

uint64_t hashOf(ObjectId id) { return XXH3_64bits(&id, sizeof id); }

}  // namespace

Descriptor watchFilesystem(const Node& root) {
  Descriptor group = makeGroup();
  if (group && ::fanotify_mark(group.get(), FAN_MARK_ADD | FAN_MARK_FILESYSTEM, kEvents, root.fd(), nullptr) != 0)
    return {};
  return group;
}

// Removing a mark passes the same checks as adding one, and leaves nothing for the kernel to tear down.
bool canWatchFilesystem(const Node& root) {
  const Descriptor group = makeGroup();
  return group &&
         ::fanotify_mark(group.get(), FAN_MARK_REMOVE | FAN_MARK_FILESYSTEM, kEvents, root.fd(), nullptr) != 0 &&
         errno == ENOENT;
}

EventTranslator::Event EventTranslator::parse(ByteView records) const {
  Event event;
  while (!records.empty()) {
    const auto header = headerOf<fanotify_event_info_header>(records);
    ByteView record = records.substr(0, header.len).substr(sizeof(fanotify_event_info_fid));
    records.remove_prefix(header.len);
    const auto handle = headerOf<file_handle>(record);
    const ByteView whole_handle = record.substr(0, sizeof handle + handle.handle_bytes);
    record.remove_prefix(sizeof handle);
    const ObjectId id = volume_.idOf(handle.handle_type, record.substr(0, handle.handle_bytes));
    record.remove_prefix(handle.handle_bytes);
    const ByteView name = record.substr(0, record.find('\0'));
    if (header.info_type == FAN_EVENT_INFO_TYPE_FID || name == ".") {
      event.id = id;
      event.handle = whole_handle;
    } else if (header.info_type == FAN_EVENT_INFO_TYPE_DFID_NAME) {
      event.place = {id, Bytes(name)};
    } else if (header.info_type == FAN_EVENT_INFO_TYPE_OLD_DFID_NAME) {
      event.from = {id, Bytes(name)};
    } else if (header.info_type == FAN_EVENT_INFO_TYPE_NEW_DFID_NAME) {
      event.to = {id, Bytes(name)};
    }
  }
  return event;
}

bool EventTranslator::translate(ByteView events, Time time, std::vector<Change>& changes) {
  const bool emptied_queue = hasEmptiedQueue(events.size());
  probes_left_ = kMostProbesPerRead;
  while (!events.empty()) {
    const auto header = headerOf<fanotify_event_metadata>(events);
    if ((header.mask & FAN_Q_OVERFLOW) != 0) return false;
    Event event = parse(events.substr(header.metadata_len, header.event_len - header.metadata_len));
    event.mask = header.mask;
    event.thread = header.pid;
    events.remove_prefix(header.event_len);
    // In a container all threads outside it have the number 0, so the events of their renames cannot be paired.
    if (event.thread == 0 && (event.mask & FAN_RENAME) != 0) return false;
    if (!event.id) continue;

    findVictim(event, time, changes);
    if ((event.mask & FAN_ONDIR) != 0 && !findMergedVictim(event, time, changes)) return false;
    // link(2) first reports the count, without a name, and then the same event as a new file.
    if ((event.mask & FAN_ATTRIB) != 0 && !event.place) rememberLinked(event.id);
    if ((event.mask & FAN_CREATE) != 0) {
      const uint64_t hash = hashOf(event.id);
      const bool born = (event.mask & FAN_ONDIR) != 0 || (!linked_[0].contains(hash) && !linked_[1].contains(hash));
      changes.push_back({born ? Change::kBorn : Change::kOther, event.id, std::nullopt, event.place, time});
    }
    if ((event.mask & FAN_DELETE) != 0) changes.push_back({Change::kOther, event.id, event.place, std::nullopt, time});
    if ((event.mask & FAN_RENAME) != 0) changes.push_back({Change::kOther, event.id, event.from, event.to, time});
    if ((event.mask & (FAN_ATTRIB | FAN_CLOSE_WRITE)) != 0) changes.push_back({.id = event.id, .time = time});
  }
  if (emptied_queue) queue_ = {};
  return queue_.directories.size() < kMostOpenRenames;
}

void EventTranslator::findVictim(const Event& event, Time time, std::vector<Change>& changes) {
  if ((event.mask & FAN_RENAME) != 0 && event.to) {
    // Threads that ended right after a merged event leave their entries behind.
    if (renames_.size() >= kMostOpenRenames) renames_.clear();
    renames_[event.thread] = {.moved = event.id, .to = *event.to};
    return;
  }
  const auto open = renames_.find(event.thread);
  if (open == renames_.end()) return;
  Rename& rename = open->second;
  if (!rename.victim && (event.mask & FAN_ATTRIB) != 0 && !event.place && event.id != rename.moved) {
    rename.victim = event.id;
    return;
  }
  if (rename.victim && (event.mask & FAN_MOVE_SELF) != 0 && event.id == rename.moved) {
    changes.push_back({Change::kOther, rename.victim, rename.to, std::nullopt, time});
    queue_.directories.erase(rename.victim);
  }
  renames_.erase(open);
}

// What has just left a directory needs that directory's place, so no such victim may go unnoticed.
bool EventTranslator::findMergedVictim(const Event& event, Time time, std::vector<Change>& changes) {
  Queued& own = queue_.directories[event.id];
  const auto rename = renames_.find(event.thread);
  if ((event.mask & FAN_RENAME) != 0 && event.to) {
    rename->second.may_lack_own = own.threads.contains(event.thread);
    std::set<ObjectId> suspects = queue_.placeless_by_thread[event.thread];
    suspects.merge(std::set(queue_.by_place[*event.to]));
    for (const ObjectId id : suspects) {
      const Queued& other = queue_.directories[id];
      if (!other.places.empty() || other.threads.empty()) queue_.placeless_by_thread[event.thread].erase(id);
      if (id == event.id || !other.threads.contains(event.thread)) continue;
      if (other.places.contains(*event.to)) changes.push_back({Change::kOther, id, event.to, std::nullopt, time});
      if (other.places.empty() && !isSurelyAlive(other.handle)) return false;
    }
    own.places.insert(*event.to);
    queue_.by_place[*event.to].insert(event.id);
  } else if (event.place) {
    own.places.insert(*event.place);
    queue_.by_place[*event.place].insert(event.id);
  } else {
    own.threads.insert(event.thread);
    if (own.places.empty()) queue_.placeless_by_thread[event.thread].insert(event.id);
    own.handle = event.handle;
    const bool unconfirmed =
        rename != renames_.end() && rename->second.victim == event.id && rename->second.may_lack_own;
    if (unconfirmed && !isSurelyAlive(own.handle)) return false;
  }
  return true;
}

bool EventTranslator::isSurelyAlive(Bytes handle) {
  if (probes_left_ == 0) return false;
  --probes_left_;
  const Descriptor opened(
      ::open_by_handle_at(root_.fd(), reinterpret_cast<file_handle*>(handle.data()), O_PATH | O_CLOEXEC));
  struct stat status{};
  return opened && ::fstat(opened.get(), &status) == 0 && status.st_nlink > 0;
}

void EventTranslator::rememberLinked(ObjectId id) {
  if (linked_[0].size() >= kLinkedPerGeneration) linked_[1] = std::exchange(linked_[0], {});
  linked_[0].insert(hashOf(id));
}

}  // namespace sheaf::posix
