#pragma once

// The binary encoding of every record, on the wire and in the store (docs/format.md).

#include <endian.h>

#include <array>
#include <boost/pfr/core.hpp>
#include <concepts>
#include <cstring>
#include <map>
#include <optional>
#include <type_traits>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace sheaf {

// Appends to a buffer that the caller owns.
class Encoder {
 public:
  explicit Encoder(Bytes& out) : out_(out) {}

  void byte(uint8_t value) { out_.push_back(static_cast<char>(value)); }
  void varint(uint64_t value) {
    if (value < 0x80) return byte(static_cast<uint8_t>(value));
    std::array<char, 10> bytes;
    size_t size = 0;
    for (; value >= 0x80; value >>= 7) bytes[size++] = static_cast<char>(value | 0x80);
    bytes[size++] = static_cast<char>(value);
    out_.append(bytes.data(), size);
  }
  void signedVarint(int64_t value) { varint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63)); }
  // Big-endian, so that keys sort as their numbers do.
  void fixed32(uint32_t value) { native(htobe32(value)); }
  void fixed64(uint64_t value) { native(htobe64(value)); }
  void raw(ByteView bytes) { out_.append(bytes); }
  void sized(ByteView bytes) {
    varint(bytes.size());
    raw(bytes);
  }

  // Integers, enums, bytes, optionals, vectors, maps, and aggregates of those. An aggregate is its
  // field count and its fields, so a later release may append fields, which old records leave at
  // their defaults. A type with encodeTo() and decodeFrom() does it in its own way.
  template <typename T>
  void put(const T& value) {
    if constexpr (requires { value.encodeTo(*this); }) {
      value.encodeTo(*this);
    } else if constexpr (std::is_enum_v<T> || std::unsigned_integral<T>) {
      varint(static_cast<uint64_t>(value));
    } else if constexpr (std::signed_integral<T>) {
      signedVarint(value);
    } else if constexpr (std::convertible_to<T, ByteView>) {
      sized(value);
    } else if constexpr (requires { value.has_value(); }) {
      put(value.has_value());
      if (value) put(*value);
    } else if constexpr (requires { typename T::first_type; }) {
      put(value.first);
      put(value.second);
    } else if constexpr (requires { typename T::value_type; }) {
      varint(value.size());
      for (const auto& element : value) put(element);
    } else {
      varint(boost::pfr::tuple_size_v<T>);
      boost::pfr::for_each_field(value, [this](const auto& field) { this->put(field); });
    }
  }

 private:
  template <typename T>
  void native(T value) {
    out_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }

  Bytes& out_;
};

// Reads untrusted bytes: whatever does not fit throws Error(kDamaged). Views point into the input.
class Decoder {
 public:
  explicit Decoder(ByteView in) : in_(in) {}

  bool done() const { return in_.empty(); }
  ByteView rest() const { return in_; }

  uint8_t byte() { return static_cast<uint8_t>(raw(1)[0]); }
  uint64_t varint() {
    if (in_.empty() || static_cast<uint8_t>(in_[0]) >= 0x80) return longVarint();
    return byte();
  }
  int64_t signedVarint() {
    const uint64_t value = varint();
    return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
  }
  uint32_t fixed32() { return be32toh(native<uint32_t>()); }
  uint64_t fixed64() { return be64toh(native<uint64_t>()); }
  ByteView raw(uint64_t size) {
    if (size > in_.size()) malformed();
    const ByteView bytes(in_.data(), size);
    in_.remove_prefix(size);
    return bytes;
  }
  ByteView sized() { return raw(varint()); }

  template <typename T>
  void get(T& value) {
    if constexpr (requires { value.decodeFrom(*this); }) {
      value.decodeFrom(*this);
    } else if constexpr (std::is_enum_v<T> || std::unsigned_integral<T>) {
      value = static_cast<T>(varint());
    } else if constexpr (std::signed_integral<T>) {
      value = static_cast<T>(signedVarint());
    } else if constexpr (std::convertible_to<T, ByteView>) {
      value = sized();
    } else if constexpr (requires { value.has_value(); }) {
      value.reset();
      if (get<bool>()) value = get<typename T::value_type>();
    } else if constexpr (requires { typename T::first_type; }) {
      get(value.first);
      get(value.second);
    } else if constexpr (requires { typename T::mapped_type; }) {
      value.clear();
      for (uint64_t left = varint(); left > 0; --left) get(value[get<typename T::key_type>()]);
    } else if constexpr (requires { typename T::value_type; }) {
      value.clear();
      for (uint64_t left = varint(); left > 0; --left) value.insert(value.end(), get<typename T::value_type>());
    } else {
      const uint64_t fields = varint();
      if (fields > boost::pfr::tuple_size_v<T>) malformed();
      boost::pfr::for_each_field(value, [this, fields](auto& field, size_t index) {
        if (index < fields) this->get(field);
      });
    }
  }
  template <typename T>
  T get() {
    T value{};
    get(value);
    return value;
  }

  [[noreturn]] static void malformed() { throw Error(Fault::kDamaged, "a record is cut short or malformed"); }

 private:
  // Apart, so that the usual case of one byte is inlined.
  [[gnu::noinline]] uint64_t longVarint() {
    const ByteView bytes = in_.substr(0, 10);
    uint64_t value = 0;
    for (size_t i = 0; i < bytes.size(); ++i) {
      const auto next = static_cast<uint8_t>(bytes[i]);
      value |= uint64_t{next & 0x7fU} << (7 * i);
      if (next >= 0x80) continue;
      in_.remove_prefix(i + 1);
      return value;
    }
    malformed();
  }

  template <typename T>
  T native() {
    T value;
    std::memcpy(&value, raw(sizeof value).data(), sizeof value);
    return value;
  }

  ByteView in_;
};

template <typename T>
Bytes encode(const T& value) {
  Bytes out;
  Encoder(out).put(value);
  return out;
}

template <typename T>
T decode(ByteView bytes) {
  Decoder in(bytes);
  T value = in.get<T>();
  if (!in.done()) Decoder::malformed();
  return value;
}

}  // namespace sheaf
