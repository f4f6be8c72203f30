#pragma once

#include <map>

#include "base/budget.h"
#include "simfs/client/client.h"
#include "target/target.h"

namespace sheaf {

// Where files are made before they get their names (target/target.h): directories that are striped over
// all metadata servers. Calls throw Error.
class SimfsWorkshops {
 public:
  // The arguments must outlive it.
  SimfsWorkshops(simfs::Client& client, const TargetOptions& options, const simfs::Id& root)
      : client_(client), options_(options), root_(root), yard_(yardName(options)) {}

  void make();
  void keepOnly(const std::string& attempt);
  void clear(Workshop workshop);
  // Zero, which no server holds, if it has been cleared.
  simfs::Id find(Workshop workshop);
  // What find() gave the first time.
  simfs::Id recall(Workshop workshop);

  // A name in `workshop` that nobody else will use, on the server that holds `name` in `directory`.
  Bytes freshName(simfs::Id workshop, simfs::Id directory, ByteView name);

 private:
  simfs::Id lookUp(simfs::Id directory, ByteView name);
  std::vector<simfs::ListedEntry> someEntries(simfs::Id directory);
  void removeTree(simfs::Id parent, ByteView name, int depth);
  void removeEmptyYard();
  void changeRoot(const std::function<bool()>& change);
  void check(simfs::Errno error) const;

  simfs::Client& client_;
  const TargetOptions& options_;
  const simfs::Id& root_;
  Bytes yard_;
  std::string process_ = randomName();
  uint64_t next_name_ = 0;
  std::map<Workshop, simfs::Id> found_;
  Budget finder_{1};
};

}  // namespace sheaf
