#pragma once

// What `lctl get_param` prints of the files that Lustre's metadata servers hold open (docs/lustre.md).

#include <map>
#include <set>
#include <vector>

#include "base/site_command.h"
#include "model/attributes.h"

namespace sheaf::posix {

// Its calls throw Error(kFailed) for what is wrong with the text.
class LustreOpenFiles {
 public:
  explicit LustreOpenFiles(const std::vector<Bytes>& targets);

  void read(const ReadSome& input);
  // In any order, with repeats, and perhaps of other filesystems too. Each target must have answered, and for
  // as many clients as it counts.
  std::vector<ObjectId> finish();

 private:
  struct Target {
    bool has_answered = false;
    std::set<std::string> clients;
    std::optional<uint64_t> fewest_clients;  // by its own counts, between which some may have come or gone
  };
  struct Value {
    enum Kind : uint8_t { kNone, kOpenFiles, kClients, kClientCount, kOther } kind = kNone;
    Target* target = nullptr;
  };

  void take(std::string_view line);
  Value valueOf(std::string_view name);
  [[noreturn]] void refuse(std::string_view why) const;

  std::map<Bytes, Target, std::less<>> targets_;
  std::map<std::string, Value, std::less<>> values_;  // that each host is printing
  std::vector<ObjectId> ids_;
  uint64_t line_number_ = 0;
  bool has_list_ = false;
};

}  // namespace sheaf::posix
