// No capture may be torn by a program that keeps rewriting the file, and that program must not suffer.
// SHEAF_CAPTURES sets how many captures each test makes.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <atomic>
#include <cstring>
#include <random>
#include <thread>

#include "base/descriptor.h"
#include "posix/fixture.h"

namespace sheaf {
namespace {

// Each holds the file open while it waits for it to stand still.
constexpr size_t kWidth = 1500;
constexpr size_t kLeastAccepted = 100;
constexpr size_t kFileBytes = 64 * kKiB;

class Writers : public InDirectory {
 protected:
  void SetUp() override {
    InDirectory::SetUp();
    put("file", Bytes(kFileBytes, 'a'));
    path_ = root_ / "file";
  }

  // Calls `round` with ever new values in a process of its own, resting for up to `rest` now and then.
  template <typename Round>
  void startWriter(Duration rest, Round round) {
    void* shared = ::mmap(nullptr, sizeof *resting_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    resting_ = new (shared) std::atomic<bool>(false);
    writer_ = ::fork();
    if (writer_ != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::minstd_rand random(1);
    for (char value = 0; round(value++);) {
      if (random() % 4 == 0) std::this_thread::sleep_for(Duration(random() % rest.count()));
      while (*resting_) std::this_thread::sleep_for(10ms);
    }
    ::_exit(1);
  }

  // Whether any is accepted beside the writer depends on the machine's load. So the last few are repeated until they
  // are, and the writer comes to rest, between two rounds, while those are under way.
  void captureMany() {
    const char* given = std::getenv("SHEAF_CAPTURES");
    const size_t captures = given != nullptr ? std::stoul(given) : 1500;
    rlimit descriptors{};
    ::getrlimit(RLIMIT_NOFILE, &descriptors);
    descriptors.rlim_cur = descriptors.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &descriptors);
    open();
    size_t accepted = 0;
    size_t torn = 0;
    const auto isBusy = [&] {
      Capture found;
      const Outcome::Code code = capture("file", found);
      EXPECT_TRUE(code == Outcome::kOk || code == Outcome::kBusy) << int{code};
      if (code != Outcome::kOk) return code == Outcome::kBusy;
      ++accepted;
      torn += found.contents->bytes != Bytes(kFileBytes, found.contents->bytes.view()[0]) ? 1 : 0;
      return false;
    };
    parallelFor(captures, kWidth, [&](size_t i) {
      // Spread over several of the writer's rests.
      sleepFor(i % kWidth * 1ms);
      isBusy();
    });
    parallelFor(kLeastAccepted, kLeastAccepted, [&](size_t i) {
      sleepFor(i * 1ms);
      if (i == kLeastAccepted / 2) *resting_ = true;
      while (isBusy()) sleepFor(10ms);
    });
    EXPECT_GE(accepted, kLeastAccepted);
    EXPECT_EQ(torn, 0);
    EXPECT_EQ(::waitpid(writer_, nullptr, WNOHANG), 0) << "a call of the writer failed";
    ::kill(writer_, SIGKILL);
    ::waitpid(writer_, nullptr, 0);
    std::cout << GetParam() << ": " << captures << " captures, " << accepted << " accepted, " << torn << " torn\n";
    ::munmap(resting_, sizeof *resting_);
  }

  char* map() const {
    const Descriptor file(::open(path_.c_str(), O_RDWR));
    return static_cast<char*>(::mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  }

  std::string path_;
  pid_t writer_ = 0;
  std::atomic<bool>* resting_ = nullptr;  // shared with the writer
};

POSIX_TEST(Writers, LongWriteTearsNoCopy) {
  Bytes bytes(kFileBytes, 0);
  startWriter(1ms, [&](char value) {
    std::memset(bytes.data(), value, bytes.size());
    // A lease would make this open fail.
    const Descriptor file(::open(path_.c_str(), O_WRONLY | O_NONBLOCK));
    return ::pwrite(file.get(), bytes.data(), bytes.size(), 0) == kFileBytes;
  });
  captureMany();
}

POSIX_TEST(Writers, MappingTearsNoCopy) {
  char* bytes = map();
  startWriter(600ms, [&](char value) { return std::memset(bytes, value, kFileBytes) != nullptr; });
  captureMany();
  ::munmap(bytes, kFileBytes);
}

POSIX_TEST(Writers, StillChangingMappingTearsNoCopy) {
  char* bytes = map();
  startWriter(1us, [&](char value) { return std::memset(bytes, value, kFileBytes) != nullptr; });
  captureMany();
  ::munmap(bytes, kFileBytes);
}

POSIX_TEST(Writers, MappingThatStallsHalfwayTearsNoCopy) {
  char* bytes = map();
  open();
  std::memset(bytes, 'b', kFileBytes / 2);
  Capture found;
  Group capturing;
  capturing.spawn([&] {
    const Outcome::Code code = capture("file", found);
    EXPECT_TRUE(code == Outcome::kBusy || (code == Outcome::kOk && found.contents->bytes == Bytes(kFileBytes, 'b')));
  });
  sleepFor(1s);
  std::memset(bytes, 'b', kFileBytes);
  capturing.wait();
  ::munmap(bytes, kFileBytes);
}

POSIX_TEST(Writers, MappingThatStallsThroughTheWaitIsSavedAsEveryReaderSeesIt) {
  char* bytes = map();
  open();
  std::memset(bytes, 'b', kFileBytes / 2);
  Capture found;
  ASSERT_EQ(capture("file", found), Outcome::kOk);
  Bytes seen(kFileBytes, '\0');
  const Descriptor file(::open(path_.c_str(), O_RDONLY));
  ASSERT_EQ(::pread(file.get(), seen.data(), seen.size(), 0), kFileBytes);
  EXPECT_EQ(seen, Bytes(kFileBytes / 2, 'b') + Bytes(kFileBytes / 2, 'a'));
  EXPECT_EQ(found.contents->bytes, seen);
  EXPECT_FALSE(found.settled);
  ::munmap(bytes, kFileBytes);
}

// No reader can tell a stalled writer from an idle one. What matters is that the half does not stay.
POSIX_TEST(Writers, MappingThatStallsPastWritebackIsReadAgainByTheNextRun) {
  char* bytes = map();
  std::memset(bytes, 'b', kFileBytes);
  std::memset(bytes, 'c', kFileBytes / 2);
  ASSERT_EQ(::msync(bytes, kFileBytes, MS_SYNC), 0);
  sleepFor(100ms);
  open();
  Capture half;
  ASSERT_EQ(capture("file", half), Outcome::kOk);
  EXPECT_EQ(half.contents->bytes, Bytes(kFileBytes / 2, 'c') + Bytes(kFileBytes / 2, 'b'));

  std::memset(bytes + kFileBytes / 2, 'c', kFileBytes / 2);
  ::munmap(bytes, kFileBytes);
  CaptureRequest request{.read_limit = kFileBytes};
  if (half.settled) request.known_version = half.version;
  Capture whole;
  ASSERT_TRUE(top_->capture({"file", FileType::kRegular}, request, whole).ok());
  ASSERT_TRUE(whole.contents);
  EXPECT_EQ(whole.contents->bytes, Bytes(kFileBytes, 'c'));
}

POSIX_TEST(Writers, MappedFileIsSavedButLookedAtAgain) {
  char* bytes = map();
  bytes[0] = 'b';
  sleepFor(100ms);
  open();
  Capture found;
  ASSERT_EQ(capture("file", found), Outcome::kOk);
  EXPECT_EQ(found.contents->bytes.view()[0], 'b');
  // The next store will move no timestamp.
  EXPECT_FALSE(found.settled);
  ::munmap(bytes, kFileBytes);
}

}  // namespace
}  // namespace sheaf
