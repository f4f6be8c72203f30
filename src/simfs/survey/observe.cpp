#include "simfs/survey/observe.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

namespace sheaf::simfs {
namespace {

constexpr size_t kChunksInFlight = 4;

// Adds all but the first chunk.
Errno digestRest(Client& client, const File& file, Digest& digest) {
  const uint64_t size = file.attributes.size;
  uint64_t next = Digest::kChunkBytes;
  Errno error = 0;
  const auto read_chunks = [&](size_t) {
    while (next < size && error == 0) {
      const Span chunk{next, std::min(Digest::kChunkBytes, size - next)};
      next += chunk.size;
      Contents contents;
      Batch batch(client);
      batch.read(file, chunk, contents);
      if (const Errno failed = batch.wait()) error = failed;
      const bool hole = contents.spans.empty();
      digest.add(chunk, contents);
      if (!hole || next >= size) continue;
      uint64_t data = 0;
      batch.seekData(file, chunk.offset, data);
      if (batch.wait() == 0) next = std::max(next, data / Digest::kChunkBytes * Digest::kChunkBytes);
    }
  };
  if (next < size) parallelFor(kChunksInFlight, kChunksInFlight, read_chunks);
  return error;
}

}  // namespace

Bytes flatten(const Contents& contents, Span range) {
  if (contents.bytes.size() == range.size) return Bytes(contents.bytes);
  Bytes bytes(range.size, '\0');
  size_t taken = 0;
  for (const Span& span : contents.spans) {
    bytes.replace(span.offset - range.offset, span.size, contents.bytes, taken, span.size);
    taken += span.size;
  }
  return bytes;
}

void Digest::add(Span chunk, const Contents& contents) {
  data_bytes += contents.bytes.size();
  if (contents.bytes.view().find_first_not_of('\0') == Bytes::npos) return;
  const Bytes bytes = flatten(contents, chunk);
  hash += XXH3_64bits_withSeed(bytes.data(), bytes.size(), chunk.offset);
}

Errno observe(Client& client, Id id, Observation& observation) {
  // Data servers do not ask for an open, and sparing it halves the metadata servers' work.
  File file;
  Errno error = client.getAttributes(id, file);
  if (error != 0) return error;
  Attributes& attributes = file.attributes;
  DataState data;
  Contents first;
  Batch batch(client);
  if (file.more_xattrs) batch.getXattrs(id, attributes.xattrs);
  if (attributes.type == FileType::kSymlink) batch.readLink(id, attributes.link_target);
  if (attributes.type == FileType::kRegular) {
    batch.getData(file, data);
    batch.read(file, {0, Digest::kChunkBytes}, first);
  }
  error = batch.wait();
  merge(attributes, data);
  if (error == 0) {
    observation.digest.add({0, std::min(data.size, Digest::kChunkBytes)}, first);
    error = digestRest(client, file, observation.digest);
  }
  observation.attributes = std::move(attributes);
  return error;
}

const char* nameOf(Field field) {
  constexpr std::array kNames{"type", "mode", "owner", "group", "project", "device", "mtime", "link target", "xattrs"};
  return kNames.at(static_cast<size_t>(field));
}

bool sameField(Field field, const Attributes& a, const Attributes& b) {
  switch (field) {
    case Field::kType:
      return a.type == b.type;
    case Field::kMode:
      return a.mode == b.mode;
    case Field::kOwner:
      return a.uid == b.uid;
    case Field::kGroup:
      return a.gid == b.gid;
    case Field::kProject:
      return a.project == b.project;
    case Field::kDevice:
      return a.device == b.device;
    case Field::kMtime:
      return a.mtime == b.mtime;
    case Field::kLinkTarget:
      return a.link_target == b.link_target;
    default:
      return a.xattrs == b.xattrs;
  }
}

bool sameLayout(const Layout& a, const Layout& b, bool any_servers) {
  if (!any_servers) return a == b;
  const auto unplaced = [](Layout layout) {
    for (LayoutExtent& extent : layout.extents) extent.servers.clear();
    return layout;
  };
  return unplaced(a) == unplaced(b);
}

}  // namespace sheaf::simfs
