#pragma once

#include <memory>

#include "posix/node.h"

namespace sheaf::posix {

// How changes on one mount reach stable storage. Calls block, throw Refusal, and may come from any thread.
class Durability {
 public:
  virtual ~Durability() = default;
  // After the last change to a regular file that is open for reading or writing.
  virtual void file(const Node& node) = 0;
  // After any change to a directory, or to an object in it that cannot be opened.
  virtual void directory(const Node& node, ObjectId id) = 0;
  // Once it returns, all that the other two were told of is durable.
  virtual void all() = 0;
  // Whether file() itself makes the contents durable.
  virtual bool syncsEachFile() const { return true; }
};

// How many directories one cache may keep open: a small share of what this process may open.
size_t mostHeldDirectories();

// `type` is as in /proc/self/mountinfo.
std::unique_ptr<Durability> makeDurability(std::string_view type);

}  // namespace sheaf::posix
