#pragma once

// simfs through FUSE. The kernel is told to cache no names, attributes or bytes, so every call goes to the servers.
// They charge what a Lustre client would have had to ask (client/cached.h).

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>
#include <fcntl.h>

#include "fuse/session.h"
#include "simfs/client/cached.h"
#include "simfs/client/channel.h"
#include "simfs/mount/nodes.h"

namespace sheaf::simfs {

// One thread's handlers.
class Mount {
 public:
  Mount(Client& client, Nodes& nodes) : client_(client), nodes_(nodes) {}
  static fuse_lowlevel_ops operations();

 private:
  using Node = fuse_ino_t;

  static void require(Errno error) {
    if (error != 0) throw FuseRefusal(error);
  }

  Channel& serverWith(Id id) { return client_.channel(serverOf(id) % client_.cluster().metadata_servers.size()); }

  // For as long as a handler changes the node. It is noted at both ends, since an fsync may come in between.
  [[nodiscard]] auto changing(Node node) {
    const auto note = [this, node, ended = client_.endedLives()] { nodes_.noteChange(node, ended); };
    note();
    return absl::Cleanup(note);
  }

  // names.cpp
  struct OpenDirectory {
    Page page;
    uint64_t ended_lives = 0;  // as of its open
  };
  static OpenDirectory& directoryOf(const fuse_file_info* info) { return *reinterpret_cast<OpenDirectory*>(info->fh); }
  struct stat statOf(Inode inode);
  fuse_entry_param entryOf(const Inode& inode);
  Errno fetchInode(Id id, Inode& inode);
  Inode inodeOf(Id id);
  File make(fuse_req_t request, Node parent, const char* name, mode_t mode, Attributes attributes, Access access);
  void lookUp(fuse_req_t request, Node parent, const char* name);
  void forget(fuse_req_t request, Node node, uint64_t count);
  void getAttributes(fuse_req_t request, Node node, fuse_file_info* info);
  void setAttributes(fuse_req_t request, Node node, struct stat* wanted, int fields, fuse_file_info* info);
  void readLink(fuse_req_t request, Node node);
  void makeNode(fuse_req_t request, Node parent, const char* name, mode_t mode, dev_t device);
  void makeDirectory(fuse_req_t request, Node parent, const char* name, mode_t mode);
  void makeSymlink(fuse_req_t request, const char* target, Node parent, const char* name);
  void link(fuse_req_t request, Node node, Node parent, const char* name);
  void unlink(fuse_req_t request, Node parent, const char* name);
  void rename(fuse_req_t request, Node parent, const char* name, Node new_parent, const char* new_name, unsigned flags);
  void openDirectory(fuse_req_t request, Node node, fuse_file_info* info);
  void readDirectory(fuse_req_t request, Node node, size_t size, off_t offset, fuse_file_info* info);
  void releaseDirectory(fuse_req_t request, Node node, fuse_file_info* info);

  // files.cpp
  struct OpenFile : File {
    std::atomic<uint64_t> ended_lives;  // as of its open, or its last fsync
  };
  static OpenFile& fileOf(const fuse_file_info* info) { return *reinterpret_cast<OpenFile*>(info->fh); }
  void handOver(File file, fuse_file_info* info);
  Errno syncNode(Node node);
  // FUSE opens a file anew to ask for its project id, which no Lustre client does, so that open is not passed on. It
  // lacks the O_LARGEFILE that the kernel adds to a program's.
  static bool isKernelsOwn(const fuse_file_info* info) { return info->flags == O_RDONLY; }
  uint64_t sizeOf(const File& file);
  uint64_t nextHole(const File& file, uint64_t offset, uint64_t size);
  void truncate(Id id, uint64_t size, const fuse_file_info* info);
  void open(fuse_req_t request, Node node, fuse_file_info* info);
  void create(fuse_req_t request, Node parent, const char* name, mode_t mode, fuse_file_info* info);
  void read(fuse_req_t request, Node node, size_t size, off_t offset, fuse_file_info* info);
  void write(fuse_req_t request, Node node, const char* bytes, size_t size, off_t offset, fuse_file_info* info);
  void seek(fuse_req_t request, Node node, off_t offset, int whence, fuse_file_info* info);
  void syncFile(fuse_req_t request, Node node, int data_only, fuse_file_info* info);
  void syncDirectory(fuse_req_t request, Node node, int data_only, fuse_file_info* info);
  void release(fuse_req_t request, Node node, fuse_file_info* info);

  // xattrs.cpp
  std::vector<Xattr> xattrsOf(Node node);
  // All changes of a node's attributes go through these. See Nodes::noteOpened().
  Errno takeStep(Node node, absl::FunctionRef<Errno(Id)> call);
  Errno changeAttributes(Node node, const AttributeChange& change);
  Errno changeXattr(Node node, ByteView name, std::optional<ByteView> value);
  void setAccessAcl(Node node, ByteView acl);
  void moveAclToMode(Node node, uint32_t mode);
  void setLayout(Node node, ByteView text);
  void getXattr(fuse_req_t request, Node node, const char* name, size_t size);
  void listXattrs(fuse_req_t request, Node node, size_t size);
  void setXattr(fuse_req_t request, Node node, const char* name, const char* value, size_t size, int flags);
  void removeXattr(fuse_req_t request, Node node, const char* name);
  void control(fuse_req_t request, Node node, unsigned command, void* argument, fuse_file_info* info, unsigned flags,
               const void* input, size_t input_size, size_t output_size);

  Client& client_;
  Nodes& nodes_;
};

}  // namespace sheaf::simfs
