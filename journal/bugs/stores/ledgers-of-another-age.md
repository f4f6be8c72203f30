# A ledger and a store of different ages

**Found.** A tester of stores. A ledger from before `forget --all` counted as fresh, and prune retried for ever.
`rebuild-ledger` gave up at one damaged entry, and said that a ledger newer than its store agreed. A reader of this
journal: a short listing gave `wrong password`.

**Cause.** Heads were compared by id alone, each had to be read from its entry, and the last error was swallowed.

**Fix.** A head that is not marked as removed does not know a snapshot whose entries have gone. A head is made from the
manifest if need be, or else from the key's name. What cannot be mended is said, with exit 3. A tester of sources then
showed that a replaced ledger still took a backup: a rebuild now writes its note's key into the ledger, and a writer
refuses a ledger with an older one. The listing of keys is waited for before a password is called wrong, and `forget`
asks for each tombstone by its key, so that a half-forgotten snapshot does not count as kept.

**Cost.** On S3 a wrong password is refused only after the listing lag, 30 s by default.

**Tests.** `tests/system/upkeep/test_mending.py`, `test_a_key_that_is_listed_late_is_no_wrong_password`.
