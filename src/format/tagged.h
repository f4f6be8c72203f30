#pragma once

// The encoding of lasting records (docs/format.md): a zero byte, the fields, and another zero byte. A field is its
// tag, its length and its value, and is left out while it has its default. A record of format 1 starts with its number
// of fields, which is never zero.
//
// A type is such a record once Schema is specialised for it.

#include "base/codec.h"

namespace sheaf::tagged {

// Schema<T>::fields(visit) calls visit(tag, &T::field) for each field, in the order of their numbers.
template <typename T>
struct Schema;

// A field that a release may skip if it does not know it.
constexpr uint64_t optional(uint64_t number) { return number << 1; }
// A field without which the record would be misread, so that such a release must refuse it.
constexpr uint64_t required(uint64_t number) { return number << 1 | 1; }

// For an enum that a later release may extend: the last value that this one knows.
template <typename Enum>
constexpr std::optional<Enum> kLast;

template <typename T>
concept Record = requires { sizeof(Schema<T>); };
// Its Schema has put() and get() in place of fields().
template <typename T>
concept Packed = requires(Decoder& in, T& value) { Schema<T>::get(in, value); };
template <typename T>
concept Container = requires { typename T::value_type; } && !std::convertible_to<T, ByteView>;

[[noreturn]] inline void failNewer() {
  fail(Fault::kNewer, "a record was written by a newer Sheaf: install that release or a later one");
}

inline bool startsRecord(const Decoder& in) { return in.rest().starts_with('\0'); }

template <typename T>
void put(Encoder& out, const T& value) {
  if constexpr (Packed<T>) {
    Schema<T>::put(out, value);
  } else if constexpr (Record<T>) {
    static const T kDefaults{};
    out.byte(0);
    Schema<T>::fields([&](uint64_t tag, auto field) {
      if (value.*field == kDefaults.*field) return;
      Bytes bytes;
      Encoder inner(bytes);
      put(inner, value.*field);
      out.varint(tag);
      out.sized(bytes);
    });
    out.byte(0);
  } else if constexpr (requires { value.has_value(); }) {
    put(out, value.value());  // only as a field, which is left out without a value
  } else if constexpr (requires { typename T::first_type; }) {
    put(out, value.first);
    put(out, value.second);
  } else if constexpr (Container<T>) {
    out.varint(value.size());
    for (const auto& element : value) put(out, element);
  } else {
    out.put(value);
  }
}

template <typename T>
void get(Decoder& in, T& value);

template <Record T>
void getFields(Decoder& in, T& record) {
  record = {};
  if (in.byte() != 0) Decoder::malformed();
  for (uint64_t tag = in.varint(); tag != 0; tag = in.varint()) {
    Decoder inner(in.sized());
    bool known = false;
    Schema<T>::fields([&](uint64_t own, auto field) {
      if (own != tag) return;
      get(inner, record.*field);
      known = true;
    });
    if (known && !inner.done()) Decoder::malformed();
    if (!known && tag == required(tag >> 1)) failNewer();
  }
}

template <typename T>
void get(Decoder& in, T& value) {
  if constexpr (Packed<T>) {
    Schema<T>::get(in, value);
  } else if constexpr (Record<T>) {
    getFields(in, value);
  } else if constexpr (requires { value.has_value(); }) {
    get(in, value.emplace());
  } else if constexpr (requires { typename T::mapped_type; }) {
    for (uint64_t left = in.varint(); left > 0; --left) get(in, value[in.get<typename T::key_type>()]);
  } else if constexpr (requires { typename T::key_type; }) {
    for (uint64_t left = in.varint(); left > 0; --left) value.insert(in.get<typename T::key_type>());
  } else if constexpr (Container<T>) {
    for (uint64_t left = in.varint(); left > 0; --left) get(in, value.emplace_back());
  } else if constexpr (std::is_enum_v<T>) {
    const uint64_t number = in.varint();
    if (kLast<T> && number > static_cast<uint64_t>(*kLast<T>)) failNewer();
    value = static_cast<T>(number);
  } else {
    in.get(value);
  }
}

}  // namespace sheaf::tagged
