#pragma once

#include <set>

#include "base/budget.h"
#include "store/backends.h"
#include "store/s3/client.h"
#include "store/s3/unreadable.h"

namespace sheaf {

// The calls of Store that read an object, or have it brought back from tape.
class S3Reader {
 public:
  S3Reader(S3Client& client, VersionChoice choice) : client_(client), choice_(std::move(choice)) {}

  Bytes get(const std::string& key);
  std::optional<Bytes> getUnlessStuck(const std::string& key);
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size);
  uint64_t size(const std::string& key);
  std::optional<Time> writtenAt(const std::string& key);
  // Servers differ in what their x-amz-restore says, but none serves a byte of what is not there.
  bool isOffline(const std::string& key);
  void allowRecalls() { may_recall_ = true; }
  void recall(const std::string& key, RecallTier tier);

 private:
  using Patience = UnreadableObjects::Patience;

  // What HEAD has shown of a bundle that may be online.
  struct Seen {
    Instant time;
    std::string other_class;  // empty for the usual one
    bool shows_recall = false;
  };

  HttpResponse head(const std::string& key);
  // A read may start a recall, as with Ceph's read-through. So this throws Error(kArchived) where HEAD shows that.
  Seen lookBeforeReading(const std::string& key);
  // Throws likewise if its class is known as an archive.
  void requireNoRecall(const std::string& key, const Seen& seen) const;
  Bytes getWhole(const std::string& key, Patience patience);
  // A server may send more than was asked for, as one does that ignores ranges.
  static Bytes cut(HttpResponse& response, const std::string& key, uint64_t offset, uint64_t size);
  std::string versionQuery(char separator, const std::string& key) const;
  HttpRequest readRequest(const char* method, const std::string& key) const;
  UnreadableObjects::Server singleTries();
  HttpResponse fetch(const HttpRequest& read, const std::string& key, uint64_t first, std::optional<uint64_t> last,
                     Patience patience);
  // Its two halves: the answer of the first host that has the object, and what becomes of a 404 for a key that is
  // listed.
  HttpResponse askHosts(const HttpRequest& read, const std::string& key, uint64_t first, std::optional<uint64_t> last,
                        Patience patience);
  HttpResponse insistOnListed(const HttpRequest& read, const std::string& key, uint64_t first,
                              std::optional<uint64_t> last, Patience patience);
  bool isListed(const std::string& key);
  [[noreturn]] void failRead(const HttpResponse& response, const std::string& key) const;

  S3Client& client_;
  VersionChoice choice_;  // unset for the newest
  bool may_recall_ = false;
  bool looks_at_all_bundles_ = false;  // and not only at those under "large/"
  std::map<std::string, Seen> seen_;
  // Only a read tells what a class with a name of its own is. So one read goes first.
  std::set<std::string> archives_{"GLACIER", "DEEP_ARCHIVE"};
  std::set<std::string> tried_classes_{""};
  Budget trying_{1};
  UnreadableObjects unreadable_{singleTries()};
};

}  // namespace sheaf
