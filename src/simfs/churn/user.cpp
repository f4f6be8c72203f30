#include "simfs/churn/user.h"

#include "base/error.h"

namespace sheaf::simfs {

Bytes User::freshName() { return fmt::format("new-{:x}", next_name_++); }

Bytes User::freshBytes() {
  Bytes bytes(16 + below(241), '\0');
  uint64_t noise = 0;
  for (size_t at = 0; at < bytes.size(); ++at, noise >>= 4) {
    if (at % 16 == 0) noise = dice_();
    bytes[at] = static_cast<char>('a' + (noise & 15));
  }
  return bytes;
}

Errno User::createFile(Id directory, ByteView name, Attributes attributes) {
  attributes.type = FileType::kRegular;
  attributes.mode = 0644;
  attributes.uid = 1000 + below(20);
  attributes.gid = 1000 + below(5);
  File file;
  if (const Errno error = client.create(directory, name, attributes, false, Access::kWrite, file)) return error;
  return useAndClose(file, [this](const File& made) { return client.write(made, 0, freshBytes()); });
}

Errno User::saveOver(Id directory, ByteView name) {
  const Bytes temporary = freshName();
  const Errno error = createFile(directory, temporary);
  return error != 0 ? error : client.rename(directory, temporary, directory, name);
}

Errno User::withFile(Id id, const std::function<Errno(const File&)>& use) {
  File file;
  const Errno error = client.open(id, Access::kWrite, file);
  return error != 0 ? error : useAndClose(file, use);
}

Errno User::useAndClose(const File& file, const std::function<Errno(const File&)>& use) {
  const Errno error = use(file);
  client.close(file);
  return error;
}

}  // namespace sheaf::simfs
