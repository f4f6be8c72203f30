#pragma once

#include "table/shared_reads.h"

namespace sheaf {

struct AskedRead {
  uint64_t number = 0;
  SegmentRead read;
};

struct ReadAnswer {
  uint64_t number = 0;
  std::optional<Bytes> bytes;
};

}  // namespace sheaf
