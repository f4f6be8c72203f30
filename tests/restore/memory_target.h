#pragma once

#include <map>
#include <set>

#include "base/fiber.h"
#include "browse/file_reader.h"
#include "target/target.h"

namespace sheaf {

// A target in memory that never overwrites. Its calls take random times, so they end in any order.
class MemoryTarget final : public Target {
 public:
  static constexpr ObjectId kRoot{0, 1};

  using Data = std::map<uint64_t, char>;  // the bytes that are not holes

  struct Object {
    Attributes attributes;
    Data data;
    std::map<Bytes, ObjectId, std::less<>> children;
    bool finished = false;
  };

  static void addData(const Contents& contents, Data& data) {
    forEachSpan(contents, [&](uint64_t offset, ByteView bytes) {
      for (size_t i = 0; i < bytes.size(); ++i) data[offset + i] = bytes[i];
    });
  }

  Handle root() const override { return {kRoot}; }
  size_t width() const override { return 16; }
  uint64_t filesPlacedAnew() const override { return 0; }
  void sync() override {}

  std::string begin() override { return "attempt"; }
  void keepOnly(const std::string& /*attempt*/) override {}
  bool cleared(Workshop workshop) override { return cleared_workshops.contains(workshop); }
  void clear(Workshop workshop) override { cleared_workshops.insert(workshop); }

  Outcome openDirectory(const Handle& handle, Workshop /*workshop*/,
                        std::unique_ptr<TargetDirectory>& directory) override {
    directory = std::make_unique<Opened>(*this, objects.at(handle.id));
    return {};
  }

  Outcome write(const Handle& staged, const Contents& contents, Time /*mtime*/) override {
    pause();
    if (write_error != 0) return {Outcome::kFailed, write_error};
    addData(contents, objects.at(staged.id).data);
    return {};
  }

  ObjectId add(Object object) {
    const ObjectId id{0, objects.size() + 1};
    objects[id] = std::move(object);
    made_among_links |= cleared(Workshop::kFiles);
    return id;
  }

  std::map<ObjectId, Object> objects{{kRoot, {}}};
  std::set<Workshop> cleared_workshops;
  int write_error = 0;
  bool made_in_finished = false;
  bool made_among_links = false;

 private:
  static void pause() { sleepFor(Duration(randomNumber() % 1000)); }

  class Opened final : public TargetDirectory {
   public:
    Opened(MemoryTarget& target, Object& self) : target_(target), self_(self) {}

    Outcome makeDirectory(ByteView name, const Attributes& attributes, Handle& made) override {
      return place(name, target_.add({{.type = attributes.type}}), made);
    }

    Outcome makeFile(ByteView name, const Attributes& attributes, const Contents& contents, Handle& made) override {
      Object file{attributes};
      addData(contents, file.data);
      return place(name, target_.add(std::move(file)), made);
    }

    Outcome stage(ByteView /*name*/, const Attributes& attributes, Handle& staged) override {
      pause();
      staged = {target_.add({attributes})};
      return {};
    }

    Outcome publish(ByteView name, const Attributes& /*attributes*/, const Handle& staged, Handle& made) override {
      return place(name, staged.id, made);
    }

    Outcome link(ByteView name, const Handle& existing, const Attributes& /*attributes*/) override {
      Handle made;
      const Outcome outcome = place(name, existing.id, made);
      return made.id == existing.id ? outcome : Outcome{Outcome::kExists};
    }

    Outcome finish(const Attributes& attributes, bool /*only_if_made*/) override {
      pause();
      self_.attributes = attributes;
      self_.finished = true;
      return {};
    }

   private:
    Outcome place(ByteView name, ObjectId id, Handle& made) {
      pause();
      target_.made_in_finished |= self_.finished;
      made = {self_.children.emplace(name, id).first->second};
      const Object& holder = target_.objects.at(made.id);
      const Object& wanted = target_.objects.at(id);
      return {holder.attributes == wanted.attributes && holder.data == wanted.data ? Outcome::kOk : Outcome::kExists};
    }

    MemoryTarget& target_;
    Object& self_;
  };
};

}  // namespace sheaf
