#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "browse/file_reader.h"
#include "target/target.h"
#include "target/xattrs.h"

namespace sheaf {

// A filesystem in memory to restore into. Like a real one it cannot tell a late walker from any other, and it forgets
// in a loss of power whatever was not synced.
class MemoryTarget final : public Target {
 public:
  static constexpr ObjectId kRoot{2, 1};

  using Data = std::map<uint64_t, Bytes>;  // the spans that are not holes; none overlap or touch

  struct Object {
    Attributes attributes;
    Data data;
    std::map<Bytes, ObjectId, std::less<>> children;
    uint32_t names = 1;
    bool operator==(const Object&) const = default;
  };

  static void addData(const Contents& contents, Data& data) {
    forEachSpan(contents, [&](uint64_t offset, ByteView bytes) {
      uint64_t from = offset;
      uint64_t to = offset + bytes.size();
      auto first = data.lower_bound(from);
      if (first != data.begin() && std::prev(first)->first + std::prev(first)->second.size() >= from) --first;
      const auto last = data.upper_bound(to);
      if (first != last) from = std::min(from, first->first);
      if (first != last) to = std::max(to, std::prev(last)->first + std::prev(last)->second.size());
      Bytes joined(to - from, '\0');
      for (auto span = first; span != last; ++span)
        joined.replace(span->first - from, span->second.size(), span->second);
      joined.replace(offset - from, bytes.size(), bytes);
      data.erase(first, last);
      if (!joined.empty()) data[from] = std::move(joined);
    });
  }

  Habits habits() const override { return how; }
  Handle root() const override { return {kRoot}; }
  Throttle& throttle() override { return throttle_; }
  void sync() override {
    before_call();
    during_sync();
    persist();
  }
  std::unique_ptr<TargetObject> open(const Handle& handle, FileType /*type*/) override {
    return openFor(handle.id, [] { return 0; });
  }
  // `refusal` gives 0, or the errno of each change through that object, and through all that is reached from it.
  std::unique_ptr<TargetObject> openFor(ObjectId id, const std::function<int()>& refusal) {
    return objects.contains(id) ? std::make_unique<Opened>(*this, id, refusal) : nullptr;
  }

  void persist() { std::tie(synced_, synced_ctimes_, synced_unseen_) = std::tie(objects, ctimes_, replaced_unseen); }
  void losePower() { std::tie(objects, ctimes_, replaced_unseen) = std::tie(synced_, synced_ctimes_, synced_unseen_); }
  // As a journal would have it: the names and attributes are there, and of the contents only what was synced.
  std::map<ObjectId, Object> afterLosingOnlyData() const {
    std::map<ObjectId, Object> after = objects;
    for (auto& [id, object] : after) object.data = synced_.contains(id) ? synced_.at(id).data : Data();
    return after;
  }
  void loseData() {
    for (auto& [id, object] : afterLosingOnlyData()) objects.at(id).data = std::move(object.data);
  }
  ObjectId add(ObjectId parent, const Bytes& name, Object object) {
    const ObjectId id{kRoot.high, ++last_id_};
    objects[id] = std::move(object);
    touch(id);
    touch(parent);
    objects.at(parent).children[name] = id;
    return id;
  }
  // As a user would.
  void erase(ObjectId parent, ByteView name) {
    Object& directory = objects.at(parent);
    const ObjectId id = directory.children.extract(Bytes(name)).mapped();
    ++directory.attributes.mtime.seconds;
    touch(id);
    if (--objects.at(id).names == 0) objects.erase(id);
  }

  // Moves its ctime, as any change does.
  void touch(ObjectId id) { ctimes_[id] = ++ticks_; }

  // Those that were changed in the gap between a look at their last name and the move that replaced them.
  std::set<ObjectId> replaced_unseen;
  std::map<ObjectId, Object> objects{{kRoot, {.attributes = {.type = FileType::kDirectory, .mode = 0755}}}};
  Habits how{.veils = true, .makes_files_in_veil = true};
  std::function<void()> before_call = [] { sleepFor(Duration(randomNumber() % 1000)); };
  std::function<void()> during_sync = [] {};
  std::function<void(ObjectId)> after_read = [](ObjectId) {};
  std::function<void(Attributes&)> distort = [](Attributes&) {};  // what it makes of the attributes that it is given
  std::function<bool()> may_take_room = [] { return true; };      // whether a quota lets one more file have data
  Bytes unlisted_name;
  bool folds_case = false;
  int write_error = 0;
  int link_error = 0;
  bool links_only_within_a_directory = false;

 private:
  class Opened final : public TargetObject {
   public:
    Opened(MemoryTarget& target, ObjectId id, std::function<int()> refusal)
        : target_(target), handle_{id}, type_(target.objects.at(id).attributes.type), refusal_(std::move(refusal)) {}

    const Handle& handle() const override { return handle_; }
    FileType type() const override { return type_; }
    bool mayBeOwn() const override { return true; }
    Attributes status() override { return attributes(); }
    Attributes attributes() override { return shown(reach()); }
    void close() override {}

    ReadBack setAttributes(const Attributes& wanted) override {
      Object& self = reachToChange();
      const uint64_t size = self.attributes.size;
      self.attributes = wanted;
      target_.touch(handle_.id);
      self.attributes.size = size;
      target_.distort(self.attributes);
      return {shown(self)};
    }

    void adjust(const Adjustment& change) override {
      Attributes& now = reachToChange().attributes;
      target_.touch(handle_.id);
      now.uid = change.owner.value_or(now.uid);
      now.mode = change.mode.value_or(now.mode);
      now.project = change.project.value_or(now.project);
      now.mtime = change.mtime.value_or(now.mtime);
      if (change.mark && !isMarked(now)) now.xattrs.push_back({kUnfinishedMark, *change.mark});
      target_.distort(now);
    }

    Bytes read(Span range) override {
      Bytes bytes(range.size, '\0');
      for (const auto& [offset, data] : reach().data) overlay({{{offset, data.size()}}, data}, range.offset, bytes);
      target_.after_read(handle_.id);
      return bytes;
    }

    uint64_t nextData(uint64_t offset) override {
      for (const auto& [start, data] : reach().data) {
        if (start + data.size() > offset) return std::max(start, offset);
      }
      return UINT64_MAX;
    }

    void write(const Contents& contents, uint64_t size) override {
      Object& self = reachToChange();
      if (!contents.spans.empty()) requireSuccess(target_.write_error);
      if (!contents.spans.empty() && self.data.empty()) requireSuccess(target_.may_take_room() ? 0 : EDQUOT);
      addData(contents, self.data);
      target_.touch(handle_.id);
      self.attributes.size = std::max(self.attributes.size, size);
    }

    std::unique_ptr<TargetObject> lookUp(ByteView name) override {
      const Object& self = reach();
      const auto found = self.children.find(spelling(self, name));
      last_look_ = {Bytes(name), target_.ticks_};
      return found == self.children.end() ? nullptr : target_.openFor(found->second, refusal_);
    }

    // Like simfs in about half of all restores.
    std::vector<FoundStatus> statusesOf(std::span<const ByteView> names) override {
      std::vector<FoundStatus> found;
      for (const ByteView name : names) {
        const std::unique_ptr<TargetObject> object = target_.ticks_ % 2 == 0 ? lookUp(name) : nullptr;
        if (!object) return {};
        found.push_back({object->handle().id, object->status()});
      }
      return found;
    }

    void list(const std::function<bool(ByteView)>& visit) override {
      for (const auto& [name, id] : reach().children) {
        if (name != target_.unlisted_name && !visit(name)) return;
      }
    }

    std::unique_ptr<TargetObject> create(ByteView name, const Attributes& attributes, const Destination& to) override {
      Object& self = reachToChange();
      requireSuccess(to.fence && find(to.fence) == nullptr ? ENOENT : 0);
      if (self.children.contains(spelling(self, name))) return nullptr;
      ++self.attributes.mtime.seconds;
      Attributes made{.type = attributes.type, .mode = attributes.mode};
      if (const auto mark = markOf(attributes)) made.xattrs = {{kUnfinishedMark, *mark}};
      return target_.openFor(target_.add(handle_.id, Bytes(name), {made}), refusal_);
    }

    int link(TargetObject& file, ByteView name) override {
      Object& self = reach();
      if (const int error = refusal_()) return error;
      if (target_.link_error != 0) return target_.link_error;
      if (!target_.objects.contains(file.handle().id)) return ENOENT;
      const auto isFile = [&](const auto& child) { return child.second == file.handle().id; };
      if (target_.links_only_within_a_directory && std::ranges::none_of(self.children, isFile)) return EPERM;
      if (!self.children.emplace(name, file.handle().id).second) return EEXIST;
      ++target_.objects.at(file.handle().id).names;
      target_.touch(file.handle().id);
      return 0;
    }

    int move(ByteView name, TargetObject& directory, ByteView new_name, IfTaken if_taken) override {
      target_.before_call();
      if (const int error = refusal_()) return error;
      Object* from = find(handle_.id);
      Object* to = find(directory.handle().id);
      if (from == nullptr || to == nullptr || !from->children.contains(name)) return ENOENT;
      const ObjectId id = from->children.find(name)->second;
      const Bytes taken = spelling(*to, new_name);
      if (const auto holder = to->children.find(taken); holder != to->children.end()) {
        if (if_taken != IfTaken::kReplace) return EEXIST;
        if (!find(holder->second)->children.empty() && isDirectory(id)) return ENOTEMPTY;
        if (isDirectory(holder->second) != isDirectory(id)) return isDirectory(id) ? ENOTDIR : EISDIR;
        const auto& [looked_at, when] = static_cast<Opened&>(directory).last_look_;
        if (looked_at == new_name && when < target_.ctimes_[holder->second] && find(holder->second)->names == 1)
          target_.replaced_unseen.insert(holder->second);
        target_.erase(directory.handle().id, taken);
      }
      from->children.erase(Bytes(name));
      to->children[taken] = id;
      target_.touch(id);
      for (Object* changed : {from, to}) ++changed->attributes.mtime.seconds;
      return 0;
    }

    int remove(ByteView name, FileType /*type*/) override {
      target_.before_call();
      if (const int error = refusal_()) return error;
      const Object* self = find(handle_.id);
      if (self == nullptr || !self->children.contains(name)) return ENOENT;
      const Object* named = find(self->children.find(name)->second);
      if (named == nullptr) return ENOENT;
      if (!named->children.empty()) return ENOTEMPTY;
      target_.erase(handle_.id, name);
      return 0;
    }

    std::unique_ptr<TargetObject> createBelow(const Attributes& attributes, const Destination& to) override {
      target_.before_call();
      requireSuccess(refusal_());
      const ObjectId directory = to.directory->handle().id;
      Object* parent = behind(to.fence, directory);
      if (parent == nullptr || parent->children.contains(spelling(*parent, to.name))) return nullptr;
      ++parent->attributes.mtime.seconds;
      const ObjectId id =
          target_.add(directory, Bytes(to.name), {{.type = FileType::kRegular, .mode = attributes.mode}});
      return target_.openFor(id, refusal_);
    }

    void removeBelow(ObjectId fence, const Handle& directory, ByteView name) override {
      target_.before_call();
      if (refusal_() != 0) return;
      const Object* parent = behind(fence, directory.id);
      if (parent != nullptr && parent->children.contains(name) && !isDirectory(parent->children.find(name)->second))
        target_.erase(directory.id, name);
    }

   private:
    // Like simfs it has only the fence, or like a mount only the path.
    Object* behind(ObjectId fence, ObjectId directory) const {
      if (!target_.how.checks_fences) return below(handle_.id, directory);
      return find(fence) != nullptr ? find(directory) : nullptr;
    }

    Object* below(ObjectId top, ObjectId id) const {
      for (std::vector<ObjectId> open{top}; !open.empty();) {
        Object* object = find(open.back());
        if (open.back() == id) return object;
        open.pop_back();
        if (object != nullptr) std::ranges::copy(object->children | std::views::values, std::back_inserter(open));
      }
      return nullptr;
    }

    Object* find(ObjectId id) const { return target_.objects.contains(id) ? &target_.objects.at(id) : nullptr; }
    bool isDirectory(ObjectId id) const { return find(id)->attributes.type == FileType::kDirectory; }

    Object& reach() const {
      target_.before_call();
      requireSuccess(find(handle_.id) == nullptr ? ENOENT : 0);
      return *find(handle_.id);
    }

    Object& reachToChange() const {
      Object& self = reach();
      requireSuccess(refusal_());
      return self;
    }

    Attributes shown(const Object& object) const {
      Attributes attributes = object.attributes;
      attributes.links = object.names;
      attributes.ctime = {0, static_cast<uint32_t>(target_.ctimes_[handle_.id])};
      return attributes;
    }

    Bytes spelling(const Object& directory, ByteView name) const {
      if (!target_.folds_case) return Bytes(name);
      const auto lower = [](char c) { return std::tolower(c); };
      for (const auto& [held, id] : directory.children) {
        if (std::ranges::equal(held, name, {}, lower, lower)) return held;
      }
      return Bytes(name);
    }

    MemoryTarget& target_;
    Handle handle_;
    FileType type_;
    std::function<int()> refusal_;
    std::pair<Bytes, int64_t> last_look_;
  };

  std::map<ObjectId, int64_t> ctimes_;
  std::map<ObjectId, int64_t> synced_ctimes_;
  std::set<ObjectId> synced_unseen_;
  int64_t ticks_ = 0;
  Throttle throttle_;
  uint64_t last_id_ = kRoot.low;
  std::map<ObjectId, Object> synced_ = objects;
};

}  // namespace sheaf
