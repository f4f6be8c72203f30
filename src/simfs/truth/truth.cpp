#include "simfs/truth/truth.h"

#include "simfs/client/channel.h"
#include "simfs/client/layout.h"
#include "simfs/server/journal.h"

namespace sheaf::simfs {
namespace {

void visitNote(const EventVisitor& visitor, size_t server, Note note, ByteView body) {
  Decoder in(body);
  if (note == Note::kName && visitor.name) {
    const Stamp stamp = in.varint();
    visitor.name(stamp, in.get<NameEvent>());
  } else if (note == Note::kInode && visitor.inode) {
    const Stamp stamp = in.varint();
    const auto event = in.get<InodeEvent>();
    // A directory's further stripes have copies of the same events.
    if (serverOf(event.id) == server) visitor.inode(stamp, event);
  } else if (note == Note::kData && visitor.data) {
    const Stamp stamp = in.varint();
    visitor.data(stamp, in.get<DataEvent>());
  } else if (note == Note::kFault && visitor.fault) {
    const Stamp stamp = in.varint();
    visitor.fault(stamp, in.get<FaultEvent>(), server);
  }
}

}  // namespace

Truth::Truth(Client& client) : client_(client), generator_(client.channel(0).ask<Shape>(Plain<Op::kGetShape>{})) {}

Stamp Truth::mark() {
  const auto advance = [this](Stamp to) {
    Stamp latest = to;
    parallelFor(client_.serverCount(), client_.serverCount(), [&](size_t server) {
      const auto clock = client_.channel(server).ask<Stamp>(Plain<Op::kAdvanceClock>{to});
      latest = std::max(latest, clock);
    });
    return latest;
  };
  const Stamp mark = advance(0) + 1;
  advance(mark);
  return mark;
}

void Truth::scan(const EventVisitor& visitor) {
  const Stamp complete_to = mark();
  for (size_t server = 0; server < client_.serverCount(); ++server) scan(visitor, server, complete_to);
}

void Truth::scan(const EventVisitor& visitor, size_t server, Stamp complete_to) {
  const bool is_data_server = server >= client_.cluster().metadata_servers.size();
  if (is_data_server ? !visitor.data : !visitor.name && !visitor.inode) return;
  GetHistory request{.complete_to = complete_to};
  Bytes reply;
  const auto keep = [](ByteView body, void* result) { *static_cast<Bytes*>(result) = body; };
  for (uint64_t end = UINT64_MAX; request.offset < end;) {
    Batch batch;
    batch.send(client_.channel(server), request, keep, &reply);
    if (const Errno error = batch.wait()) failSystem("the history of " + client_.channel(server).address(), error);
    Decoder in(reply);
    request.offset = in.varint();
    end = std::min(end, in.varint());
    forEachNote(in.rest(), [&](Note note, ByteView body) { visitNote(visitor, server, note, body); });
  }
}

FileReplay::FileReplay(const Generator& generator, Id id, Layout layout)
    : generator_(generator), id_(id), layout_(std::move(layout)), objects_(objectCount(layout_), {generator, id}) {}

void FileReplay::apply(const DataEvent& event) {
  objects_.at(event.object).apply(event, written_.size());
  written_ += event.bytes;
}

DataState FileReplay::state() const {
  DataState state;
  for (const DataObject& object : objects_) addState(state, object.state());
  return state;
}

Contents FileReplay::read(Span range) const {
  const uint64_t size = state().size;
  range.size = std::min(range.size, size - std::min(size, range.offset));
  DataObject::Pieces pieces;
  forEachPart(layout_, range,
              [&](uint32_t object, uint32_t, Span part) { objects_[object].map(generator_, id_, part, pieces); });
  Contents contents;
  for (const DataObject::Piece& piece : pieces) {
    appendSpan(contents.spans, {piece.offset, piece.size});
    if (piece.location == DataObject::Piece::kComputed) {
      contents.bytes += generator_.contents(id_, {piece.offset, piece.size}).bytes;
    } else {
      contents.bytes += ByteView(written_).substr(piece.location, piece.size);
    }
  }
  return contents;
}

}  // namespace sheaf::simfs
