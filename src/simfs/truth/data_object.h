#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>

#include "simfs/generator/generator.h"
#include "simfs/truth/event.h"

namespace sheaf::simfs {

// One stripe of one file: what was written to it, over what is left of its computed contents.
// Offsets are the file's, and only the stripe's own units may be asked about.
class DataObject {
 public:
  // A run of data. Written bytes are kept by the caller, at `location`.
  struct Piece {
    static constexpr uint64_t kComputed = UINT64_MAX;
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t location = kComputed;
  };
  using Pieces = boost::container::small_vector<Piece, 1>;

  // As it was at the start.
  DataObject(const Generator& generator, Id id);

  void apply(const DataEvent& event, uint64_t location);
  const DataState& state() const { return state_; }
  // In order, and cut to the range.
  void map(const Generator& generator, Id id, Span range, Pieces& pieces) const;
  // UINT64_MAX if there is none.
  uint64_t seekData(const Generator& generator, Id id, uint64_t offset) const;

 private:
  // Removes what was written in [from, to), and returns where a piece for that range belongs.
  Pieces::iterator carve(uint64_t from, uint64_t to);
  Pieces::const_iterator firstEndingAfter(uint64_t offset) const;

  DataState state_;
  uint64_t computed_end_ = 0;
  Pieces written_;
};

}  // namespace sheaf::simfs
