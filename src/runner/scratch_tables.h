#pragma once

// The tables of a run in a scratch directory. Each command that drives the run reads them after its end, so the last of
// those removes them.
//
// Each reader has a file, which it holds locked. Locks need not reach other machines, so only the reader's own can tell
// that it was killed. Elsewhere it counts until a day after the run's end.

#include <filesystem>
#include <map>
#include <set>

#include "base/descriptor.h"

namespace sheaf {

class ScratchTables {
 public:
  // With an empty path it does nothing.
  ScratchTables(std::filesystem::path directory, const std::string& host);
  ~ScratchTables();

  // Keeps the run's tables from other commands' removal, for as long as this exists.
  void use(const std::string& run);
  // For a run that has ended: they go with this, or with the last other command that still uses them.
  void discard(const std::string& run) { discarded_.insert(run); }

 private:
  std::filesystem::path markPath(const std::string& run, const std::string& who) const;
  Descriptor mark(const std::string& run, const std::string& who) const;
  bool isAnyReading(const std::string& run, const std::set<std::string>& readers) const;
  void removeTables(const std::string& run) const;

  std::filesystem::path directory_;
  std::string machine_;  // what the names of this machine's readers begin with
  std::string reader_;
  std::map<std::string, Descriptor> used_;
  std::set<std::string> discarded_;
};

}  // namespace sheaf
