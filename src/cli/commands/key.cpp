#include <algorithm>

#include "cli/command.h"
#include "cli/output/output.h"
#include "repository/keys.h"

namespace sheaf {
namespace {

struct Options {
  std::string new_password_file;
  std::string id;
};

Bytes newPassword(const Options& options) {
  return options.new_password_file.empty() ? promptNewPassword() : readPasswordFile(options.new_password_file);
}

// The repository's keys, and the one that the user's password opens.
class Keyring {
 public:
  explicit Keyring(Session& session) : session_(session) {
    access_ = unlockRepository(session.requireLocation(), [&] { return password_ = session.password(); });
    if (!access_.key.encrypt) fail(Fault::kFailed, "the repository is not encrypted, so it has no passwords");
    store_ = openStore(access_.location, access_.id);
    own_ = keysOpenedBy(*store_, access_.id, password_);
  }

  void list() {
    for (const std::string& id : keysInOldVersions(*store_))
      warn(fmt::format(
          "the bucket may keep an old version of key {0}, which its password still opens: run `sheaf key remove {0}`",
          id));
    if (!session_.json) fmt::print("  {:<16}  {:<{}}  Host\n", "ID", "Created", formatLocalTime(wallClock()).size());
    for (const KeyInfo& key : listPasswordKeys(*store_)) {
      if (key.weak)
        warn(fmt::format("key {} resists guessing less than a new one: `sheaf key passwd` renews it", key.id));
      if (!session_.json) {
        fmt::print("{} {:<16}  {:<20}  {}\n", isOwn(key.id) ? '*' : ' ', key.id,
                   key.damaged ? "damaged" : formatLocalTime(key.created), sheaf::quoted(key.host));
        continue;
      }
      Json line = {{"type", "key"}, {"id", key.id}, {"current", isOwn(key.id)}, {"created", formatTime(key.created)}};
      line["damaged"] = key.damaged;
      setBytes(line, "host", key.host);
      printJson(line);
    }
  }

  std::string add(ByteView password) {
    std::string id = addKey(*store_, access_, password);
    report("added", id);
    return id;
  }

  void change(ByteView password) {
    const std::vector<std::string> replaced = keysToReplace(*store_, access_.id, password_);
    const std::string added = add(password);
    for (const std::string& id : replaced) {
      removeReplacedKey(*store_, id, added);
      report("removed", id);
    }
  }

  void remove(const std::string& prefix) { report("removed", removeKeyByPrefix(*store_, prefix, own_)); }
  void purgeRemoved() { purgeRemovedKeys(*store_); }

 private:
  bool isOwn(const std::string& id) const { return std::ranges::count(own_, id) > 0; }

  void report(const char* action, const std::string& id) const {
    if (session_.json) return printJson({{"type", "key"}, {"id", id}, {"action", action}});
    if (!session_.quiet) fmt::print("Key {} was {}.\n", id, action);
  }

  Session& session_;
  Bytes password_;
  RepositoryAccess access_;
  std::unique_ptr<Store> store_;
  std::vector<std::string> own_;
};

const Command kCommand("key", "List, add, change or remove passwords", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.require_subcommand(1);
  const CLI::App* list = app.add_subcommand("list", "List the keys; * marks the one in use");
  CLI::App* add = app.add_subcommand("add", "Add a password");
  CLI::App* change = app.add_subcommand("passwd", "Replace the password in use")->alias("change");
  CLI::App* remove = app.add_subcommand("remove", "Remove another password's key");
  for (CLI::App* command : {add, change}) {
    command->add_option("--new-password-file", options->new_password_file,
                        "Read the new password here, not from a prompt");
  }
  remove->add_option("id", options->id, "The key's id, or a prefix of it")->required();
  return [=](Session& session) {
    Keyring keys(session);
    if (*list) keys.list();
    if (*add) keys.add(newPassword(*options));
    if (*change) keys.change(newPassword(*options));
    if (*remove) keys.remove(options->id);
    if (*change || *remove) {
      keys.purgeRemoved();
      warn(
          "a copy of this repository, or its origin, keeps its own passwords, and the old one there still gives the "
          "master key of both. Run `sheaf -r OTHER key` on each");
    }
    return Exit::kComplete;
  };
});

}  // namespace
}  // namespace sheaf
