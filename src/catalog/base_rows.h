#pragma once

// The audit compares each change with the base, whose rows the stage that made the change has just read. A night's
// changes touch most pages of a catalog, so to fetch them again would be to read it twice. That stage copies them to
// two small tables instead. The audit asks the base for whatever those lack.
//
//   objects   idKey()                 -> (empty): all rows that the base has of this id follow, as they are
//   names     a key of the names      -> BaseName

#include "catalog/view.h"

namespace sheaf {

struct BaseName {
  std::optional<Bytes> value;
  bool directory_has_names = false;
};

// For a task that reads a catalog in key order. A row is the base's unless the run has written one with the same id.
class BaseRowWriter {
 public:
  // `written` is the segments of the catalog's table that are newer than the base. `ids` are the keys of those to come.
  BaseRowWriter(TableReader& written, std::vector<Bytes> ids, uint64_t base_stamp, TableId output, Step& step);
  // One that copies nothing.
  explicit BaseRowWriter(Step& step) : step_(step) {}

  // Whether the run has left the id's rows alone. The calls below do nothing otherwise. Ids must ascend.
  bool begin(ObjectId id);
  void addName(ByteView key, const BaseName& name);
  // False once the object has too many rows to be worth copying.
  bool addObjectRow(const Row& row);
  // After all of them.
  void endObject();
  // Whether the rows that the task has read of this id are the base's.
  bool copies() const { return copies_; }

 private:
  std::optional<Cursor> written_;
  uint64_t base_stamp_ = 0;
  TableId output_ = 0;
  Step& step_;
  Bytes prefix_;
  bool copies_ = false;
  size_t rows_ = 0;
};

// These two move a cursor of the copies forward.
// Whether it has the id's rows. It then stands on the first, if there is any.
bool seekCopiedObject(Cursor& copied, ByteView id_key);
// `directory_has_names` may be false though it has.
std::optional<BaseName> seekCopiedName(Cursor& copied, ByteView key);
// The same from the base's own table.
BaseName seekBaseName(Cursor& base, ByteView key);

}  // namespace sheaf
