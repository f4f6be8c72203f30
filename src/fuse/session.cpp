#include "fuse/session.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <cstdio>

#include "base/error.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

// libfuse tells the kernel of at most 256 pages for one write.
constexpr size_t kLargestRequest = kMiB + 64 * kKiB;
constexpr size_t kRequestsInFlight = 1024;
// A signal handler can only set a flag.
constexpr Duration kExitCheckInterval = 100ms;

thread_local void* served_filesystem = nullptr;

fuse_session* newSession(const fuse_lowlevel_ops& operations, const std::string& options, void* self) {
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  for (const char* argument : {"sheaf", "-o", options.c_str()}) fuse_opt_add_arg(&arguments, argument);
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, self);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) fail(Fault::kFailed, "FUSE refuses the options {}", options);
  return session;
}

void closeSession(fuse_session* session) {
  fuse_session_unmount(session);
  fuse_session_destroy(session);
}

}  // namespace

FuseSession::FuseSession(const fuse_lowlevel_ops& operations, const std::string& directory, const std::string& options)
    : session_(newSession(operations, options, this), closeSession) {
  if (fuse_session_mount(session_.get(), directory.c_str()) != 0) fail(Fault::kFailed, "cannot mount on {}", directory);
  const int fd = fuse_session_fd(session_.get());
  const fuse_custom_io io{.writev = writeReply,
                          .read = [](int from, void* out, size_t size, void*) { return ::read(from, out, size); }};
  if (const int error = fuse_session_custom_io(session_.get(), &io, fd)) failSystem("cannot set up FUSE", -error);
  if (::fcntl(fd, F_SETFL, O_NONBLOCK) != 0) failSystem("cannot set up FUSE");
  if (fuse_set_signal_handlers(session_.get()) != 0) failSystem("cannot handle signals");
}

FuseSession::~FuseSession() { fuse_remove_signal_handlers(session_.get()); }

// libfuse 3.14 accepts FUSE_CAP_PARALLEL_DIROPS but does not pass it on, so it is added to the first
// reply, which is always that to FUSE_INIT.
ssize_t FuseSession::writeReply(int fd, iovec* parts, int count, void* self) {
  std::atomic<bool>& greeted = static_cast<FuseSession*>(self)->greeted_;
  if (!greeted.load() && !greeted.exchange(true) && count == 2) {
    static_cast<fuse_init_out*>(parts[1].iov_base)->flags |= FUSE_PARALLEL_DIROPS;
  }
  return ::writev(fd, parts, count);
}

bool FuseSession::receive(Bytes& buffer, Bytes& request, const std::function<void()>& wait) {
  const int fd = fuse_session_fd(session_.get());
  while (fuse_session_exited(session_.get()) == 0) {
    const ssize_t size = ::read(fd, buffer.data(), buffer.size());
    if (size > 0) {
      request.assign(buffer, 0, size);
      return true;
    }
    if (size == 0 || errno == ENODEV) break;
    // ENOENT is a request that was withdrawn.
    if (errno != EAGAIN && errno != EINTR && errno != ENOENT) failSystem("cannot read from FUSE");
    if (errno == EAGAIN) wait();
  }
  return false;
}

void FuseSession::serve(void* filesystem) {
  served_filesystem = filesystem;
  Bytes buffer(kLargestRequest, '\0');
  Signal answered;
  size_t in_flight = 0;
  // A request wakes every thread that watches the device, under a lock that all requests need. So the first
  // thread watches, and any other only while it has no answer to come back for.
  const bool first = !served_.exchange(true);
  const std::function<void()> wait = [&] {
    if (first || in_flight == 0) {
      waitReadable(fuse_session_fd(session_.get()), kExitCheckInterval);
    } else {
      answered.wait();
    }
  };
  Group requests;
  for (Bytes request; receive(buffer, request, wait);) {
    ++in_flight;
    requests.spawn([&, request = std::move(request)]() mutable {
      const fuse_buf message{.size = request.size(), .mem = request.data()};
      fuse_session_process_buf(session_.get(), &message);
      --in_flight;
      answered.notifyOne();
    });
    request = {};
    answered.await([&] { return in_flight < kRequestsInFlight; });
  }
  stop();
  requests.wait();
}

void FuseSession::invalidate(fuse_ino_t number, bool pages) {
  offload([&] { fuse_lowlevel_notify_inval_inode(session_.get(), number, pages ? 0 : -1, 0); });
}

void* FuseSession::filesystem() { return served_filesystem; }

void FuseSession::replyFailure(fuse_req_t request, const std::exception& failure) {
  const auto* refusal = dynamic_cast<const FuseRefusal*>(&failure);
  if (refusal == nullptr) fmt::print(stderr, "{}\n", failure.what());
  fuse_reply_err(request, refusal != nullptr ? refusal->error : EIO);
}

}  // namespace sheaf
