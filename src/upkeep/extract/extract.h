#pragma once

// A class keeps some projects of a source for longer than the rest. Their *extracts* are snapshots of a source of their
// own, with small catalogs that refer to the same contents (upkeep/filter/filter.h), and with an ordinary policy.

#include "engine/program.h"
#include "repository/repository.h"
#include "upkeep/forget/retention.h"

namespace sheaf {

constexpr const char* kExtractKind = "extract";
inline std::string extractRunName(const std::string& source) { return "extract-" + source; }
inline std::string extractSource(const std::string& source, const std::string& class_name) {
  return source + '.' + class_name;
}

struct RetentionClass {
  std::string name;
  std::vector<Bytes> projects;  // patterns
  RetentionPolicy policy;

  std::string sourceFor(const std::string& source) const { return extractSource(source, name); }
};

struct ExtractParameters {
  std::string source;
  std::string into;
  std::vector<Bytes> projects;
  std::vector<std::string> snapshots;  // their ids, oldest first
};

// The snapshots since the last extract that the class's policy keeps. Extracts are made in order, and the source's
// newest is never forgotten, so that one waits until another shows whether it was the last of its period.
std::vector<SnapshotInfo> dueForExtract(Repository& repository, const std::string& source, const RetentionClass& of);

// Throws if a pattern selects nothing in the source's newest snapshot, or a project of the last extract has been
// renamed out of the class. Its history would end unnoticed.
void requireClassFits(Repository& repository, const std::string& source, const RetentionClass& of);

// The run's result.
struct ExtractResult {
  std::string refusal;
  uint64_t without_files = 0;  // of the extracts
};

// `parameters` is an encoded ExtractParameters. The run's workspace must be the repository.
std::unique_ptr<Program> makeExtract(Repository& repository, ByteView parameters, Services& services);

}  // namespace sheaf
