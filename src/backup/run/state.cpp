#include "backup/run/state.h"

namespace sheaf {

template BackupState decode<BackupState>(ByteView bytes);

}  // namespace sheaf
