#pragma once

// What users' programs do to files, as a few calls each.

#include <map>
#include <random>

#include "simfs/client/client.h"
#include "simfs/generator/generator.h"

namespace sheaf::simfs {

// How often each kind of change was made.
using Tally = std::map<std::string, uint64_t>;

// One thread's connection and dice. Its fibers share it.
class User {
 public:
  User(Client& client, uint64_t seed) : client(client), dice_(seed) {}

  // In [0, limit).
  uint64_t below(uint64_t limit) { return dice_() % limit; }
  bool chance(unsigned percent) { return below(100) < percent; }
  // Unlike any that this or an earlier run has made, whatever the seed.
  Bytes freshName();
  // Up to 256 bytes, so that tiny files stay tiny.
  Bytes freshBytes();

  // Makes a regular file with some bytes. Three log records.
  Errno createFile(Id directory, ByteView name, Attributes attributes = {});
  // Writes a temporary file and renames it over the name, as editors do. Four log records.
  Errno saveOver(Id directory, ByteView name);
  // Opens the file for writing, runs `use` and closes it. Two log records.
  Errno withFile(Id id, const std::function<Errno(const File&)>& use);

  Client& client;

 private:
  Errno useAndClose(const File& file, const std::function<Errno(const File&)>& use);

  std::mt19937_64 dice_;
  uint64_t next_name_ = randomNumber();
};

}  // namespace sheaf::simfs
