#pragma once

// What a full backup would store, from a sample of its contents and of its catalog's rows (journal/forecast.md).

#include <map>

#include "crypto/compressor.h"
#include "source/source.h"

namespace sheaf {

// Picks windows from a stream of unknown length. At first they touch, and their distance doubles after every so many.
class Comb {
 public:
  struct Piece {
    uint64_t window = 0;  // its number
    Span span;            // in the item
  };

  Comb(uint64_t width, uint64_t windows_per_doubling) : width_(width), per_doubling_(windows_per_doubling) {}
  // Appends an item to the stream. Returns those parts of it that lie in windows.
  std::vector<Piece> pass(uint64_t size);
  // How many times its own width a window stands for.
  uint64_t weight(uint64_t window) const { return uint64_t{1} << (window / per_doubling_); }
  uint64_t length() const { return length_; }

 private:
  uint64_t width_;
  uint64_t per_doubling_;
  uint64_t length_ = 0;
  uint64_t window_ = 0;  // the first that is not yet full
  uint64_t start_ = 0;   // of that one
};

class Forecast {
 public:
  explicit Forecast(Source& source);
  // For each name that is kept. It may read from the file, and many fibers may call it at once.
  void add(const Place& place, const Capture& capture);
  // Once, after the last add().
  uint64_t storedBytes();
  uint64_t sampledBytes() const { return sampled_bytes_; }

 private:
  // Of the windows that are done, each times its weight.
  struct Ratio {
    double stored = 0;
    double length = 0;
    void add(uint64_t weight, uint64_t stored_bytes, uint64_t window_length);
    double times(uint64_t whole) const { return length > 0 ? stored / length * static_cast<double>(whole) : 0; }
  };
  struct Window {
    Bytes bytes;
    uint64_t tried = 0;
    uint64_t read = 0;  // with the holes
  };

  void addRows(const Place& place, const Capture& capture);
  void closeRows(uint64_t window);
  void sample(const Handle& file, const Comb::Piece& piece);
  void closeContents(uint64_t window);
  uint64_t packedSize(ByteView plain);

  Source& source_;
  Compressor compressor_;
  Comb entries_;
  Comb contents_;
  Ratio stored_rows_;
  Ratio stored_contents_;
  std::map<Bytes, Bytes> names_;
  std::map<Bytes, Bytes> objects_;
  uint64_t window_of_rows_ = 0;
  std::map<uint64_t, Window> windows_;
  uint64_t digest_bytes_ = 0;
  uint64_t sampled_bytes_ = 0;
};

}  // namespace sheaf
