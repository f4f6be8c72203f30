# An erasure left names in the record of an older release's run

**Found by** a tester of upgrades. The last backup of a source was made by 0.6.0, from a list of changes. After `erase` and `prune` had exited with 0, the ledger still had the erased names, until the source's next backup.

**Cause.** The tidying edits the last run's parameters, and passed over a run that it could not decode.

**Fix** (`editEndedRun`). Such a record loses its parameters and its result as a whole. If that run was given up, all of the source's stored lists go.

**Cost.** A view that release 0.3.0 has left, and that only this record names, is no longer released.

**Test.** `test_an_erasure_empties_the_record_of_an_older_releases_run`.
