#pragma once

// Ground truth, for the judge alone: the computed start, and every change since.

#include <functional>

#include "simfs/client/client.h"
#include "simfs/generator/generator.h"
#include "simfs/truth/data_object.h"
#include "simfs/truth/event.h"

namespace sheaf::simfs {

struct EventVisitor {
  std::function<void(Stamp, const NameEvent&)> name;
  std::function<void(Stamp, const InodeEvent&)> inode;
  std::function<void(Stamp, const DataEvent&)> data;
  std::function<void(Stamp, const FaultEvent&, size_t server)> fault;
};

class Truth {
 public:
  explicit Truth(Client& client);

  const Generator& generator() const { return generator_; }

  // Changes that ended before this call have smaller stamps, and those that start after it larger
  // ones, whatever the machines' clocks say. On one machine, stampAt(wallClock()) does as well.
  Stamp mark();
  static Stamp stampAt(Time time) { return toStamp(time); }

  // Every event so far, one server after another: the events of one name, one inode or one data
  // object come in their order, and all else must be sorted by stamp. Unset visitors are skipped.
  void scan(const EventVisitor& visitor);
  // One server's, in the order in which it applied them, and all up to a mark at least.
  void scan(const EventVisitor& visitor, size_t server, Stamp complete_to);

 private:
  Client& client_;
  Generator generator_;
};

// Plays one regular file's contents forward from its start. Every state in between is one that the
// file really had. Apply its events in the order of their stamps.
class FileReplay {
 public:
  // The layout is the file's, which never changes.
  FileReplay(const Generator& generator, Id id, Layout layout);

  void apply(const DataEvent& event);
  // What Client::getData() and Client::read() would have given.
  DataState state() const;
  Contents read(Span range) const;

 private:
  const Generator& generator_;
  Id id_;
  Layout layout_;
  std::vector<DataObject> objects_;
  Bytes written_;
};

}  // namespace sheaf::simfs
