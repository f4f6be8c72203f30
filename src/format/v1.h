#pragma once

// The records of format 1, whose encoding is the order of their fields. Frozen: repositories hold them for ever.

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace sheaf::v1 {

struct Time {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
};

struct ObjectId {
  uint64_t high = 0;
  uint64_t low = 0;
};

struct SnapshotInfo {
  std::string id;
  std::string source;
  uint64_t sequence = 0;
  std::string location;
  Time started;
  Time finished;
  bool partial = false;
  uint8_t mode = 0;
  bool proved_by_log = false;
  uint64_t files = 0;
  uint64_t directories = 0;
  uint64_t bytes = 0;
  uint64_t skipped = 0;
  uint64_t skipped_bytes = 0;
  uint64_t errors = 0;
  std::string manifest;
};

struct Segment {
  std::string object;
  Bytes inlined;
  Bytes first_key;
  Bytes last_key;
  uint64_t rows = 0;
  uint64_t size = 0;
  uint64_t plain_size = 0;
  uint64_t index_size = 0;
  uint64_t min_stamp = 0;
  uint64_t max_stamp = 0;
  uint64_t deletions = 0;
  uint64_t layer = 0;
};

struct Snapshot {
  SnapshotInfo info;
  ObjectId root;
  std::map<uint8_t, std::vector<Segment>> tables;
  uint64_t stamp = 0;
  Bytes resume;
};

struct ContentRef {
  struct Pack {
    uint64_t run = 0;
    uint64_t writer = 0;
    uint32_t number = 0;
  };
  Pack pack;
  uint32_t block = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
};

struct Span {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct Chunk {
  uint64_t size = 0;
  ContentRef content;
  std::vector<Span> spans;
  Bytes digest;  // HMAC-SHA-256
};

struct Note {
  struct Place {
    ObjectId parent;
    Bytes name;
  };
  uint8_t reason = 0;
  ObjectId id;
  Place place;
  int error = 0;
  Bytes path;
};

// Format 2 writes its keys in this form too.
struct Key {
  struct Cost {
    uint64_t n = 0;
    uint64_t r = 0;
    uint64_t p = 0;
  };
  uint64_t format = 1;
  Time created;
  std::string host;
  Cost cost;
  Bytes salt;
  Bytes sealed_secret;
  std::optional<uint64_t> checksum;  // tells damage from a wrong password; the first keys had none
};

}  // namespace sheaf::v1
