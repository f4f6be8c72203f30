#include "simfs/judge/examine.h"

#include <algorithm>

#include "base/codec.h"
#include "model/layout_text.h"

namespace sheaf::simfs {
namespace {

// Calls `visit` with each item that was the latest at some time in the window.
template <typename Item, typename Visit>
void forCurrent(const std::vector<Item>& items, Window window, const Visit& visit) {
  for (size_t at = 0; at < items.size(); ++at) {
    if (window.meets(items[at].stamp, at + 1 < items.size() ? items[at + 1].stamp : kForever)) visit(items[at]);
  }
}

std::vector<Xattr> only(std::vector<Xattr> xattrs, bool acl) {
  std::erase_if(xattrs, [&](const Xattr& xattr) { return (xattr.name == kAccessAcl) != acl; });
  return xattrs;
}

auto namedIn(const Attributes& state) { return std::tuple(state.uid, state.gid, only(state.xattrs, /*acl=*/true)); }

Digest digestOf(const FileReplay& file, uint64_t size) {
  Digest digest;
  for (uint64_t offset = 0; offset < size; offset += Digest::kChunkBytes) {
    const Span chunk{offset, std::min(Digest::kChunkBytes, size - offset)};
    digest.add(chunk, file.read(chunk));
  }
  return digest;
}

class Examination {
 public:
  Examination(const History& history, Id id, Window window, const Claim& claim)
      : history_(history),
        id_(id),
        window_(window),
        claim_(claim),
        trail_(history.trail(id)),
        states_(statesOf(history, id, window)) {}

  std::optional<Objection> run() {
    const Attributes& claimed = claim_.attributes;
    if (states_.empty()) return Objection{"stray", "it did not exist yet"};
    if (claimed.type != states_[0].type) return Objection{"attributes", "it is of another type"};
    const bool regular = claimed.type == FileType::kRegular;
    if (regular) replayContents();
    if (regular && !contents_existed_)
      return Objection{"torn", fmt::format("it never held these {} bytes", claimed.size)};
    for (const Field field : kFields) {
      if (field == Field::kMtime ? hadMtime() : had(field)) continue;
      return Objection{"attributes", fmt::format("it had not that {}", nameOf(field))};
    }
    const auto same = [&](const Attributes& state) {
      return sameLayout(state.layout, claimed.layout, claim_.any_servers);
    };
    if (std::ranges::any_of(states_, same)) return std::nullopt;
    return Objection{"layout",
                     fmt::format("'{}', not '{}'", formatLayout(claimed.layout), formatLayout(states_[0].layout))};
  }

 private:
  bool had(Field field) const {
    const bool is_right = field == Field::kMode || field == Field::kOwner || field == Field::kGroup;
    if (claim_.older_rights && is_right) return hadOlderRights();
    if (claim_.older_rights && field == Field::kXattrs) {
      return std::ranges::any_of(states_, [&](const Attributes& state) {
        return only(state.xattrs, /*acl=*/false) == only(claim_.attributes.xattrs, /*acl=*/false);
      });
    }
    return std::ranges::any_of(states_,
                               [&](const Attributes& state) { return sameField(field, state, claim_.attributes); });
  }

  bool hadOlderRights() const {
    const Attributes& claimed = claim_.attributes;
    const auto is_claimed = [&](const Attributes& state) {
      return state.mode == claimed.mode && namedIn(state) == namedIn(claimed);
    };
    return std::ranges::any_of(statesOf(history_, id_, {0, window_.to}), is_claimed) &&
           (isNarrowerThanAny(claimed, states_) || std::ranges::any_of(states_, is_claimed));
  }

  // Writes and changes of names move an mtime without a word to the inode.
  bool hadMtime() const {
    if (claim_.attributes.type == FileType::kRegular) return mtime_written_ || (mtime_shown_ && had(Field::kMtime));
    if (trail_ == nullptr || trail_->mtimes.empty()) return had(Field::kMtime);
    // An mtime is out of date once a change before the run came after it, both in its server's order and
    // by its stamp. Stripes have a clock each, so there any older change may show the latest time.
    const Stamp from = stripesOf(id_) > 1 ? 0 : window_.from;
    const Time claimed = claim_.attributes.mtime;
    Stamp replaced = 0;
    for (auto time = trail_->mtimes.rbegin(); time != trail_->mtimes.rend(); ++time) {
      if (time->stamp >= replaced && time->stamp <= window_.to && claimed == Time{time->seconds}) return true;
      if (time->stamp <= from) replaced = std::max(replaced, time->stamp);
    }
    return replaced == 0 && !wasCreated(id_) && claimed == history_.generator().attributes(id_).mtime;
  }

  void replayContents() {
    FileReplay file(history_.generator(), id_, states_[0].layout);
    Stamp since = 0;
    if (trail_ != nullptr) {
      for (const Trail::Write& write : trail_->writes) {
        if (write.stamp > window_.to) break;
        if (write.stamp != since && window_.meets(since, write.stamp)) consider(file);
        DataEvent event = write.event;
        event.bytes = write.bytes;
        file.apply(event);
        since = write.stamp;
      }
    }
    consider(file);
  }

  void consider(const FileReplay& file) {
    const DataState state = file.state();
    mtime_written_ |= state.mtime && claim_.attributes.mtime == Time{*state.mtime};
    mtime_shown_ |= !state.mtime;
    const uint64_t size = claim_.attributes.size;
    if (contents_existed_ || state.size < size || (state.size > size && !claim_.prefix)) return;
    contents_existed_ = claim_.digest ? digestOf(file, size).hash == claim_.digest->hash
                                      : claim_.any_version || claim_.version == state.version;
  }

  const History& history_;
  Id id_;
  Window window_;
  const Claim& claim_;
  const Trail* trail_;
  States states_;
  bool contents_existed_ = false;
  bool mtime_written_ = false;  // a write had left the claimed mtime
  bool mtime_shown_ = false;    // at some time, the inode's was the one that showed
};

}  // namespace

bool isNarrowerThanAny(const Attributes& older, const States& later) {
  const auto admits_more = [&](const Attributes& state) {
    return (state.mode & ~older.mode & 055) != 0 || namedIn(state) != namedIn(older);
  };
  return older.type == FileType::kDirectory && std::ranges::any_of(later, admits_more);
}

States statesOf(const History& history, Id id, Window window) {
  States states;
  const Trail* trail = history.trail(id);
  const bool changed = trail != nullptr && !trail->inodes.empty();
  if (!wasCreated(id) && (!changed || window.meets(0, trail->inodes[0].stamp))) {
    states.push_back(history.generator().attributes(id));
  }
  if (changed) {
    forCurrent(trail->inodes, window,
               [&](const Trail::Inode& inode) { states.push_back(decode<Attributes>(inode.attributes)); });
  }
  return states;
}

std::optional<Objection> examine(const History& history, Id id, Window window, const Claim& claim) {
  std::optional<Objection> objection = Examination(history, id, window, claim).run();
  if (!objection) return objection;
  std::optional<Objection> ever = Examination(history, id, {0, window.to}, claim).run();
  if (ever) return ever;
  return Objection{"stale", fmt::format("it was so only before the run ({}: {})", objection->kind, objection->detail)};
}

}  // namespace sheaf::simfs
