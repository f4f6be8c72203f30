# `restore latest` resumed the restore of another source

**Found by** a tester of the operator's tools, who interrupted a restore that had the wrong configuration, and repeated it with the right one. It put the first source's bytes over the second's files, and exited 0.

**Cause.** A restore is named by what was typed, with paths from the source's root. A configuration or an absolute path chooses the source without changing that name.

**Fix** (`cli/commands/restore.cpp`). Unless the command leaves the source open, another source's open run is refused, and its record and receipts are passed over.

**What lost.** Hashing the source into the name would orphan the receipts of 0.3.0, and so overwrite paths that it has handed over.

**Test.** `test_the_restore_of_another_source_is_not_resumed` failed before.
