#include "catalog/base_rows.h"

namespace sheaf {
namespace {

// More take a good part of a page, which is then worth its own request.
constexpr size_t kMostRowsOfObject = 1024;

bool isAt(const Cursor& rows, ByteView key) { return rows.row() != nullptr && rows.row()->key == key; }

}  // namespace

BaseRowWriter::BaseRowWriter(TableReader& written, const KeyRange& range, uint64_t base_stamp, TableId output,
                             Step& step)
    : written_(written.scan(range, Deletions::kShow)), base_stamp_(base_stamp), output_(output), step_(step) {}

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

BaseRowReader::BaseRowReader(TableReader& base, TableReader& copied, const KeyRange& range)
    : table_(base), end_(range.to), copied_(copied.scan(range)) {}

Cursor& BaseRowReader::baseAt(ByteView key) {
  if (!base_) base_ = table_.scan({Bytes(key), end_});
  base_->seek(key);
  return *base_;
}

Cursor& BaseRowReader::object(ObjectId id) {
  const Bytes prefix = idKey(id);
  copied_.seek(prefix);
  if (!isAt(copied_, prefix)) return baseAt(prefix);
  copied_.next();
  return copied_;
}

BaseName BaseRowReader::name(ByteView key) {
  copied_.seek(key);
  if (isAt(copied_, key)) return decode<BaseName>(copied_.row()->value);
  const Cursor& base = baseAt(key);
  return {isAt(base, key) ? std::optional(Bytes(base.row()->value)) : std::nullopt,
          base.row() != nullptr && keyId(base.row()->key) == keyId(key)};
}

}  // namespace sheaf
