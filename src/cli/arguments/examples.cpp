// The examples of the help and of the manual page. tests/system/commands/test_help.py checks that each of them parses.

#include "cli/arguments/help.h"

namespace sheaf {
namespace {

constexpr std::pair<std::string_view, std::string_view> kExamples[] = {
    {"", R"(# Make a repository, back up into it, and get a directory back.
sheaf -r /backup/repo init
sheaf -r /backup/repo backup /home
sheaf -r /backup/repo restore latest /tmp/out --path alice/thesis)"},
    {"abort", R"(# Give up the stopped backup of the source 'home'.
sheaf abort home)"},
    {"backup", R"(# Stop at six in the morning; the same command goes on from there.
sheaf backup /lustre/projects --exclude '*.tmp' --stop-at 06:00
# Back up every source of a configuration file, or one of them.
sheaf -c /etc/sheaf/site.toml backup
sheaf -c /etc/sheaf/site.toml backup home)"},
    {"check", R"(# Run weekly, this reads all contents once a quarter.
sheaf check --instalments 13)"},
    {"copy", R"(# On a machine of its own: pull into a vault, which has its own S3 keys.
sheaf -r /mnt/origin copy --to s3:https://s3.example.org/vault/site --to-profile vault --vault --max-new 200T)"},
    {"diff", R"(# What has changed since the last backup?
sheaf diff latest /home)"},
    {"du", R"(# Who has the most?
sheaf du latest --by owner)"},
    {"dump", R"(# Read one file without restoring it.
sheaf dump latest alice/notes.txt)"},
    {"find", R"(# Find files by name.
sheaf find latest --name '*.tex')"},
    {"forget", R"(# See what a policy would forget; without --dry-run it does.
sheaf forget --source home --keep-daily 30 --keep-monthly 12 --dry-run)"},
    {"init", R"(# A repository in S3, for a cluster.
sheaf -r s3:https://s3.example.org/backups/home init --ledger etcd://e1:2379,e2:2379,e3:2379)"},
    {"join", R"(# On each further machine, before or after the backup has started.
sheaf join --wait)"},
    {"key", R"(# Change the password.
sheaf key passwd --new-password-file /etc/sheaf/password.new)"},
    {"limit", R"(# Go gently during the day, and lift the cap in the evening.
sheaf limit --max-ops 2000
sheaf limit --max-ops 0)"},
    {"erase", R"(# See what a leaver has in the snapshots, erase it, and free the bytes.
sheaf erase --source home --path /u123 --dry-run
sheaf erase --source home --path /u123 --reason TICKET-4711
sheaf prune)"},
    {"explain", R"(# Is this backed up?
sheaf explain /home/alice/thesis/thesis.tex)"},
    {"lock", R"(# Every day. After an attack, an inventory from before it still restores.
sheaf lock --for 30d --inventories /var/lib/sheaf
sheaf --inventory /var/lib/sheaf/NAME.inventory restore latest /mnt/new)"},
    {"ls", R"(# List a directory as it was.
sheaf ls latest alice -l)"},
    {"mount", R"(# Browse all snapshots.
sheaf mount /mnt/backups)"},
    {"projects", R"(# The morning check: it lists what is late or lacks something, and then exits with 3.
sheaf projects --max-age 36h)"},
    {"prune", R"(# See how much space would come back.
sheaf prune --dry-run)"},
    {"restore", R"(# One directory, into a new place.
sheaf restore latest:/home/alice/thesis /tmp/thesis
# One project, from the newest snapshot that has it proved.
sheaf restore last-proved /tmp/out --project p017
# Tuesday's file, beside today's.
sheaf restore 2026-03-03 /home --path /home/alice/thesis/thesis.tex --suffix .tue
# A lost filesystem, the urgent projects first.
sheaf restore 3fa9 /mnt/new --in-order urgent.txt
# Everything that differs, in place.
sheaf restore latest /home --source home --overwrite if-changed)"},
    {"set", R"(# After a disaster: let backups go on into what was the vault.
sheaf set vault off
# Keep large files in bundles that the store may move to tape.
sheaf set cold on)"},
    {"snapshots", R"(# The snapshots of one source.
sheaf snapshots --source home)"},
    {"status", R"(# Is anything running, and when will it end?
sheaf status)"},
    {"versions", R"(# When did this file change?
sheaf versions alice/thesis/thesis.tex)"},
};

}  // namespace

std::string_view examplesOf(std::string_view command) {
  for (const auto& [name, examples] : kExamples) {
    if (name == command) return examples;
  }
  return {};
}

}  // namespace sheaf
