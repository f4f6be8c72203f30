#pragma once

// What a process sees of a directory that a run works in. One path can mean other files to another machine, and
// other rights show less of them, with no error to tell of it.

#include <map>
#include <optional>
#include <set>

#include "runner/witnesses.h"

namespace sheaf {

struct Vantage {
  struct Machine {
    std::string host;
    std::string installation;  // a cloned disk has the same
    std::string hardware;      // only root is told
    std::string boot;
    uint64_t mount_namespace = 0;
  };
  struct Rights {
    uint32_t user = 0;
    std::set<uint32_t> groups;  // empty if they make no difference
    uint64_t capabilities = 0;  // those that concern files
    bool sees_trusted_xattrs = false;
    uint64_t largest_file = 0;  // that this process may write
  };
  // What only the mount itself can tell.
  struct Access {
    // Of root on a server's filesystem, which may take it for nobody. A read-only mount does not tell.
    std::optional<bool> may_write;
    std::set<std::string> unknown_xattrs;  // the kinds that it does not pass on
    bool dead = false;                     // its client has crashed, or was evicted
  };
  struct Filesystem {
    std::string name;     // the same wherever it is mounted, and so also for two disks of one type
    std::string server;   // empty where the name is a whole site's, as on Lustre
    uint64_t device = 0;  // its number, if it is on this machine alone
    bool read_only = false;
    bool idle = false;  // the run has no work there, so it may go
    std::optional<Access> access;
    Witnesses witnesses;
  };

  Machine machine;
  Rights rights;
  Filesystem root;
  std::map<Bytes, Filesystem> mounts;  // that show below the root, by their paths from there
};

// It asks no filesystem but the root's. Throws Error(kNotFound) if there is no such directory.
Vantage vantageOn(const std::string& directory);
// Sets `access` of the servers' mounts below the root that are not idle, if they answer within seconds.
void askLowerMounts(const std::string& directory, Vantage& vantage);
// Sets the witnesses of the servers' mounts that have answered, the root's too: those of `opener`, or without it new
// ones.
void hearWitnesses(const std::string& directory, const Vantage* opener, Vantage& vantage);

struct Comparison {
  bool resumes = false;     // this is a command that takes the run up, and not one that joins
  bool crosses = false;     // the run works in the mounts below the root too
  bool names_root = false;  // the run has no proof of its own that the root is on the right filesystem
  bool writes = false;
};

// Why a process that sees `here` must not do the work of one that saw `opener`, if it must not.
std::optional<std::string> compareRights(const Vantage& opener, const Vantage& here, Comparison how);
std::optional<std::string> compareMounts(const Vantage& opener, const Vantage& here, const std::string& directory,
                                         Comparison how);

}  // namespace sheaf
