#include "catalog/base_rows.h"

namespace sheaf {
namespace {

// More take a good part of a page, which is then worth its own request.
constexpr size_t kMostRowsOfObject = 1024;

bool isAt(const Cursor& rows, ByteView key) { return rows.row() != nullptr && rows.row()->key == key; }

}  // namespace

BaseRowWriter::BaseRowWriter(TableReader& written, std::vector<Bytes> ids, uint64_t base_stamp, TableId output,
                             Step& step)
    : written_(written.scanKeys(std::move(ids), Deletions::kShow)),
      base_stamp_(base_stamp),
      output_(output),
      step_(step) {}

bool BaseRowWriter::begin(ObjectId id) {
  if (!written_) return false;
  Cursor& written = *written_;
  prefix_ = idKey(id);
  rows_ = 0;
  copies_ = true;
  for (written.seek(prefix_); copies_ && written.row() && written.row()->key.starts_with(prefix_); written.next())
    copies_ = written.row()->stamp <= base_stamp_;
  return copies_;
}

void BaseRowWriter::addName(ByteView key, const BaseName& name) {
  if (copies_) step_.put(output_, key, encode(name));
}

bool BaseRowWriter::addObjectRow(const Row& row) {
  copies_ &= ++rows_ <= kMostRowsOfObject;
  if (copies_) step_.put(output_, row.key, row.value);
  return copies_;
}

void BaseRowWriter::endObject() {
  if (copies_) step_.put(output_, prefix_, {});
}

bool seekCopiedObject(Cursor& copied, ByteView id_key) {
  copied.seek(id_key);
  if (!isAt(copied, id_key)) return false;
  copied.next();
  return true;
}

std::optional<BaseName> seekCopiedName(Cursor& copied, ByteView key) {
  copied.seek(key);
  return isAt(copied, key) ? std::optional(decode<BaseName>(copied.row()->value)) : std::nullopt;
}

BaseName seekBaseName(Cursor& base, ByteView key) {
  base.seek(key);
  return {isAt(base, key) ? std::optional(Bytes(base.row()->value)) : std::nullopt,
          base.row() != nullptr && keyId(base.row()->key) == keyId(key)};
}

}  // namespace sheaf
