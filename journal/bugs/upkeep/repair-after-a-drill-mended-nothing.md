# After a failed drill, `check --repair --from` mended nothing

**Found by** a tester of the operator's tools. `verify` named a rotten pack. The repair that the manual gives read no pack, said "No problems were found", and the restore still failed.

**Cause.** Without `--read-data`, a check reads only the packs that the last check found damaged. A drill told the next backup of its finds, but not the next check.

**Fix.** A drill adds a `CheckRecord` with its damaged packs and no time. Readers already join the packs of all records and take the rest from the latest, and the next check replaces them all.
The metrics pass over a record without a time. Letting `--from` read all contents was rejected: mending one pack would take a pass over the whole repository.

**Test.** `test_what_a_drill_has_found_is_mended_from_a_copy` failed before.
