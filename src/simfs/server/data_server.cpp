// A data server: the stripes of files, as computed contents with written bytes on top. Written
// bytes stay where they first landed, in the journal.

#include <algorithm>

#include "simfs/server/server.h"
#include "simfs/truth/data_object.h"

namespace sheaf::simfs {
namespace {

class DataServer : public Server {
 public:
  DataServer(const State& state, const Config& config) : Server(state, config) {}

 private:
  Errno handle(Request& request, Bytes& out) override {
    occupySlot(request);
    if (request.op == Op::kChangeData) return write(request, out);
    if (request.op == Op::kGetChangeTime) {
      const uint32_t index = config_.server - config_.shape.metadata_servers;
      Encoder(out).put(ChangeTimes{.data = {{index, changeTime(valueOf(request.body))}}});
      return 0;
    }
    const auto asked = decode<DataRequest<Op::kRead>>(request.body);
    const auto found = objects_.find(std::pair(asked.id, asked.object));
    std::optional<DataObject> untouched;
    const DataObject& object = found != objects_.end() ? found->second : untouched.emplace(generator_, asked.id);
    switch (request.op) {
      case Op::kGetData:
        Encoder(out).put(object.state());
        return 0;
      case Op::kSeekData:
        Encoder(out).put(object.seekData(generator_, asked.id, asked.offset));
        return 0;
      case Op::kRead:
        return read(request, asked, object, out);
      default:
        return ENOSYS;
    }
  }

  Errno read(Request& request, const DataRequest<Op::kRead>& asked, const DataObject& object, Bytes& out) {
    if (asked.size > kMaxTransferBytes || asked.offset > 2 * kMaxFileBytes) return EINVAL;
    if (std::ranges::count(settings_.failed_files, asked.id) > 0) return EIO;
    DataObject::Pieces pieces;
    object.map(generator_, asked.id, {asked.offset, asked.size}, pieces);
    for (const DataObject::Piece& piece : pieces) {
      Encoder(out).varint(piece.offset);
      Encoder(out).varint(piece.size);
      out.resize(out.size() + piece.size);
      char* bytes = out.data() + out.size() - piece.size;
      if (piece.location == DataObject::Piece::kComputed) {
        generator_.fill(asked.id, {piece.offset, piece.size}, bytes);
      } else {
        journal_.read(piece.location, piece.size, bytes);
      }
      transfer(request, piece.size);
      stats_.bytes_read += piece.size;
    }
    return 0;
  }

  Errno write(Request& request, Bytes& out) {
    const auto asked = decode<ChangeData>(request.body);
    const bool fits = asked.bytes.size() <= kMaxTransferBytes && asked.offset <= kMaxFileBytes;
    if (!fits || asked.kind > DataEvent::kForgetMtime || asked.bytes.empty() == (asked.kind == DataEvent::kWrite)) {
      return EINVAL;
    }
    const Stamp stamp = nextStamp();
    const DataEvent event{asked.kind, asked.id,         asked.object, asked.offset,
                          seconds(),  asked.keep_mtime, stamp,        asked.bytes};
    journal_.add(Note::kData, stamp, event);
    apply(event, journal_.end());
    noteAnswered(request, 0);
    Encoder(out).put(event.time);
    transfer(request, asked.bytes.size());
    stats_.bytes_written += asked.bytes.size();
    return 0;
  }

  // An event's bytes are the last thing in its journal entry.
  void apply(const DataEvent& event, uint64_t end) {
    DataObject& object = objects_.try_emplace({event.id, event.object}, generator_, event.id).first->second;
    object.apply(event, end - event.bytes.size());
    noteChange(event.id, event.version);
  }

  // All bytes pass through one link, one request's after another's.
  void transfer(Request& request, uint64_t bytes) {
    if (settings_.bytes_per_second == 0) return;
    const uint64_t nanoseconds = (bytes * 1'000'000'000 + settings_.bytes_per_second - 1) / settings_.bytes_per_second;
    link_free_at_ = std::max(link_free_at_, request.arrival) + Duration(nanoseconds);
    request.due = std::max(request.due, link_free_at_);
  }

  Errno describeChange(Op /*op*/, Id /*id*/, Bytes& /*out*/) override { return 0; }

  void recover(Note note, Decoder& body, uint64_t end) override {
    if (note != Note::kData) Decoder::malformed();
    witness(body.varint());
    apply(body.get<DataEvent>(), end);
  }

  absl::flat_hash_map<std::pair<Id, uint32_t>, DataObject> objects_;
  Instant link_free_at_;
};

}  // namespace

std::unique_ptr<Server> makeDataServer(const State& state, const Config& config) {
  return std::make_unique<DataServer>(state, config);
}

}  // namespace sheaf::simfs
