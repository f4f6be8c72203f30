#pragma once

#include <cstdio>
#include <functional>
#include <memory>

#include "base/bytes.h"

namespace sheaf {

// Any number of paths inside a snapshot. They wait in a temporary file, since a pipe can be read only once.
class PathList {
 public:
  // One that is absolute stays so.
  void add(ByteView path);
  // From a file, or standard input for "-". Paths end with NULs if there are any; else they are lines,
  // less a byte-order mark, carriage returns and blank ones. A file without paths is an error.
  void addFrom(const std::string& name);

  // True if it holds no path, or the root.
  bool everything() const { return size_ == 0 || has_root_; }
  // Empty if there is none.
  const Bytes& first() const { return first_; }
  uint64_t size() const { return size_; }
  // Equal for the same paths in any order.
  uint64_t fingerprint() const { return fingerprint_; }
  void forEach(const std::function<void(ByteView)>& visit);

 private:
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> spool_{nullptr, std::fclose};
  Bytes first_;
  Bytes held_;
  uint64_t size_ = 0;
  uint64_t fingerprint_ = 0;
  bool has_root_ = false;
};

}  // namespace sheaf
