# `sheaf -r COPY` took the origin's configured ledger

**Found by** a tester of the operator's tools. With `repo` and `ledger` in the configuration, `sheaf -r COPY status` said that the copy's ledger was lost, and advised `rebuild-ledger`.

**Cause.** Each setting gave way only to its own option, so the file's `ledger` stayed when its `repo` was overruled.

**Fix.** The file's `ledger` is passed over if the file names a repository and the command names another, after links are resolved.
The first version waited 40 s for an origin whose mount hung, as a tester showed. Now an origin that does not answer in 2 s counts as another (`test_another_repository_does_not_wait_for_the_configured_one`).

**Test.** `test_the_configured_ledger_is_not_the_copys` failed before.
