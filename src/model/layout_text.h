#pragma once

// A layout as the text of the xattr that `simfs mount` shows (simfs/README.md):
//
//   extent=1048576:65536:1::3 extent=eof:1048576:4:flash:0,1,2,3 dirstripes=2 defaultdirstripes=2

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "model/attributes.h"

namespace sheaf {

constexpr const char* kSimfsLayoutXattr = "user.simfs.layout";
// The number that a simfs was born with. Like the layout, it is in no list of xattrs.
constexpr const char* kSimfsIdXattr = "user.simfs.filesystem";

namespace layout_text {

// Takes what comes before `separator` off the text, and the separator too.
inline ByteView take(ByteView& text, char separator) {
  const ByteView field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

template <typename Number>
bool parse(ByteView text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size();
}

inline bool parse(ByteView text, LayoutExtent& extent) {
  const ByteView end = take(text, ':');
  extent.end = UINT64_MAX;
  if (end != "eof" && !parse(end, extent.end)) return false;
  if (!parse(take(text, ':'), extent.stripe_size) || !parse(take(text, ':'), extent.stripe_count)) return false;
  extent.pool = take(text, ':');
  while (!text.empty()) {
    if (!parse(take(text, ','), extent.servers.emplace_back())) return false;
  }
  return true;
}

}  // namespace layout_text

inline Bytes formatLayout(const Layout& layout) {
  std::vector<Bytes> items;
  items.reserve(layout.extents.size() + 2);
  for (const LayoutExtent& extent : layout.extents) {
    items.push_back(fmt::format("extent={}:{}:{}:{}:{}", extent.end == UINT64_MAX ? "eof" : fmt::to_string(extent.end),
                                extent.stripe_size, extent.stripe_count, extent.pool, fmt::join(extent.servers, ",")));
  }
  if (layout.directory_stripes != 0) items.push_back(fmt::format("dirstripes={}", layout.directory_stripes));
  if (layout.default_directory_stripes != 0) {
    items.push_back(fmt::format("defaultdirstripes={}", layout.default_directory_stripes));
  }
  return fmt::to_string(fmt::join(items, " "));
}

// Nothing if the text is malformed.
inline std::optional<Layout> parseLayout(ByteView text) {
  using namespace layout_text;
  Layout layout;
  while (!text.empty()) {
    ByteView value = take(text, ' ');
    const ByteView key = take(value, '=');
    const bool parsed = (key == "extent" && parse(value, layout.extents.emplace_back())) ||
                        (key == "dirstripes" && parse(value, layout.directory_stripes)) ||
                        (key == "defaultdirstripes" && parse(value, layout.default_directory_stripes));
    if (!parsed) return std::nullopt;
  }
  return layout;
}

}  // namespace sheaf
