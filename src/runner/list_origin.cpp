#include "runner/list_origin.h"

#include <boost/algorithm/string/replace.hpp>
#include <cstring>

#include "base/retry.h"

namespace sheaf {
namespace {

std::string shellWord(const std::string& text) { return "'" + boost::replace_all_copy(text, "'", "'\\''") + "'"; }

std::string lastToken(Repository& repository, const std::string& source) {
  std::string token;
  const std::optional<SnapshotInfo> head = repository.head(source);
  // A full run is the way past a damaged snapshot.
  const auto load = [&] { token = repository.load(*head).facts.list_token; };
  if (head) tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, load); });
  return token;
}

}  // namespace

std::optional<ChangeList> fetchChangeList(const ListOrigin& origin, Repository& repository,
                                          const BackupParameters& parameters, const std::string& run) {
  if (origin.file.empty() && origin.command.empty()) return std::nullopt;
  using Input = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;
  const std::string script =
      fmt::format("export SHEAF_CHANGES_FROM={} SHEAF_SOURCE={}; {}", shellWord(lastToken(repository, parameters.name)),
                  shellWord(parameters.location), origin.command);
  // NOLINTNEXTLINE(cert-env33-c): the user's own command line
  Input input = origin.file.empty() ? Input(::popen(script.c_str(), "re"), ::pclose)
                                    : Input(std::fopen(origin.file.c_str(), "re"), std::fclose);
  if (!input) return ChangeList{.flaw = fmt::format("the list of changes cannot be opened: {}", std::strerror(errno))};
  ChangeList list = readChangeList(input.get(), repository.store(), repository.sealer(), run);
  const bool read_all = std::feof(input.get()) != 0;
  if (origin.file.empty() && ::pclose(input.release()) != 0 && read_all) {
    return ChangeList{.flaw = "the command that lists the changes failed"};
  }
  return list;
}

}  // namespace sheaf
