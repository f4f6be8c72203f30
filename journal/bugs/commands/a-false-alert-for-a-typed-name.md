# A typed `--name` fired a critical alert for ever

**Found by** a tester of the operator's tools. A file has `source` under `[backup]`, and the backups get `--name` on the command line. The metrics showed a source of the default name with no snapshot.

**Cause.** The metrics expected each configured source by its name alone. `latest` also goes by the place.

**Fix.** If the file gives no name, a source of any name at that place will do.

**Test.** `test_a_configured_source_that_is_saved_under_a_typed_name_is_not_missed` failed before.
