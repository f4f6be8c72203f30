#include "runner/list_origin.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <filesystem>

#include "backup/run/handover.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "source/changes/change_log.h"
#include "source/changes/lustre_open_files.h"

namespace sheaf {
namespace {

constexpr Duration kLongestListing = 12h;
constexpr Duration kLongestAskingServers = 10min;

void streamFile(const std::string& path, const std::function<void(const ReadSome&)>& consume) {
  // A named pipe may have no writer yet, and then reads as empty until it is readable.
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) failSystem(path + " cannot be opened");
  if (struct stat status{}; ::fstat(file.get(), &status) == 0 && S_ISFIFO(status.st_mode)) waitReadable(file.get());
  consume([&] { return readSome(file); });
}

// One that hangs must leave the night time for what is done without it.
Duration limitOf(const BackupParameters& parameters, int parts_of_night, Duration longest) {
  if (!parameters.stops_at) return longest;
  return std::clamp<Duration>((parameters.stops_at->seconds - wallClock().seconds) * 1s / parts_of_night, 1s, longest);
}

std::string lastToken(Repository& repository, const std::string& source) {
  std::string token;
  const std::optional<SnapshotInfo> head = repository.newest(source);
  // A full run is the way past a damaged snapshot.
  const auto load = [&] { token = readHandover(repository.load(*head)).list_token; };
  if (head) tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, load); });
  return token;
}

}  // namespace

std::optional<ChangeList> fetchChangeList(const ListOrigin& origin, Repository& repository,
                                          const BackupParameters& parameters) {
  if (origin.file.empty() && origin.command.empty()) return std::nullopt;
  std::error_code unused;
  origin.is_used_up = !origin.file.empty() && !std::filesystem::is_regular_file(origin.file, unused);
  ChangeList list;
  bool storing = false;  // the store's errors are no flaw of the list
  const auto consume = [&](const ReadSome& read) {
    try {
      const auto next = [&] {
        storing = false;
        Bytes bytes = read();
        storing = true;
        return bytes;
      };
      list = readChangeList(next, repository.store(), repository.sealer(), parameters.name);
    } catch (const Cancelled&) {
      storing = false;
      throw;
    }
    storing = false;
  };
  const std::string& view = parameters.view.path;
  const SiteCommand command{"the command that lists the changes",
                            origin.command,
                            {"SHEAF_CHANGES_FROM=" + lastToken(repository, parameters.name),
                             "SHEAF_SOURCE=" + (view.empty() ? parameters.location : view), "SHEAF_VIEW=" + view},
                            limitOf(parameters, 2, kLongestListing)};
  try {
    if (origin.file.empty()) {
      streamSiteCommand(command, consume);
    } else if (!within(command.limit, [&] { streamFile(origin.file, consume); })) {
      fail(Fault::kFailed, "{} has not ended within {} s", origin.file, command.limit / 1s);
    }
  } catch (const Error& error) {
    if (storing) throw;
    return ChangeList{.flaw = fmt::format("the list of changes has failed: {}", error.what())};
  }
  list.made = whenListWasMade(origin.file).value_or(list.made);
  return list;
}

std::optional<Time> whenListWasMade(const std::string& file) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return Time{status.st_mtim.tv_sec, static_cast<uint32_t>(status.st_mtim.tv_nsec)};
}

std::optional<OpenFiles> fetchOpenFiles(const ListOrigin& origin, Source& source, const BackupParameters& parameters) {
  ChangeLog* log = source.changeLog();
  if (origin.open_files_command.empty()) return std::nullopt;
  if (log == nullptr || !log->persistent() || log->traits().logs_opens) {
    warnUser("--open-files-command is not run, since this backup reads no change log of Lustre");
    return std::nullopt;
  }
  const std::vector<Bytes> targets = log->logs();
  const SiteCommand command{
      "the command that lists open files",
      origin.open_files_command,
      {"SHEAF_SOURCE=" + parameters.location, fmt::format("SHEAF_TARGETS={}", fmt::join(targets, " "))},
      limitOf(parameters, 4, kLongestAskingServers)};
  const Time asked = wallClock();
  posix::LustreOpenFiles list(targets);
  try {
    streamSiteCommand(command, [&](const ReadSome& read) { list.read(read); });
    return packOpenFiles(list.finish(), asked);
  } catch (const Error& error) {
    OpenFiles none{.flaw = fmt::format("the list of open files has failed: {}", error.what())};
    warnUser(none.flaw);
    return none;
  }
}

}  // namespace sheaf
