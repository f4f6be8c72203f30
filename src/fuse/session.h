#pragma once

// libfuse's low-level interface on fibers: each request is a fiber, so a handler may wait.
//
//   fuse_lowlevel_ops operations{.lookup = kFuseHandler<&Tree::lookUp>};
//   FuseSession session(operations, "/mnt", "ro,subtype=tree");
//   session.serve(&tree);

#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"

namespace sheaf {

class FuseSession {
 public:
  // Mounts; `options` are those of mount.fuse3. Lookups in one directory run side by side. SIGINT,
  // SIGTERM and SIGHUP end serve(). Destroying the session unmounts.
  FuseSession(const fuse_lowlevel_ops& operations, const std::string& directory, const std::string& options);
  FuseSession(const FuseSession&) = delete;
  FuseSession& operator=(const FuseSession&) = delete;
  ~FuseSession();

  // Answers requests until the filesystem is unmounted. Several threads may serve at once, each with
  // an object of its own, on which the handlers are called.
  void serve(void* filesystem);
  // Ends every thread's serve().
  void stop() { fuse_session_exit(session_.get()); }
  // Makes the kernel ask again for a node's attributes, and with `pages` for its contents. That waits for its reads.
  void invalidate(fuse_ino_t number, bool pages);

  // The argument of this thread's serve().
  static void* filesystem();
  // Answers a request whose handler threw.
  static void replyFailure(fuse_req_t request, const std::exception& failure);

 private:
  static ssize_t writeReply(int fd, iovec* parts, int count, void* self);
  bool receive(Bytes& buffer, Bytes& request, const std::function<void()>& wait);

  std::atomic<bool> greeted_ = false;
  std::atomic<bool> served_ = false;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_;
};

// Thrown by a handler to answer with an errno. Any other exception answers EIO, and is printed.
struct FuseRefusal : std::exception {
  explicit FuseRefusal(int number) : error(number) {}
  int error;
};

template <auto Method>
struct FuseHandler;

template <typename Filesystem, typename... Arguments, void (Filesystem::*Method)(fuse_req_t, Arguments...)>
struct FuseHandler<Method> {
  static void call(fuse_req_t request, Arguments... arguments) {
    try {
      (static_cast<Filesystem*>(FuseSession::filesystem())->*Method)(request, arguments...);
    } catch (const std::exception& failure) {
      FuseSession::replyFailure(request, failure);
    }
  }
};

// A member function as an entry of fuse_lowlevel_ops. It must not throw once it has replied.
template <auto Method>
constexpr auto kFuseHandler = &FuseHandler<Method>::call;

}  // namespace sheaf
