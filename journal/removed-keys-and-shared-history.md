# A removed key that stays, and other programs' history

**Found.** A tester of stores turned versioning on after the keys were made; `key remove` left the old version without a
word. A reader of this journal noted that Sheaf compacts all of a shared etcd.

**Cause.** A refusal to tell of versioning was taken for a no. Compaction has no range.

**Fix.** Only a 200, or 501, means no. Otherwise the versions are listed and removed, or the user is warned. Sheaf
compacts no cluster in which it sees a key outside `sheaf/`.

**What did not work, and what is left.** A user who may read only `sheaf/` sees no other keys, and still compacts:
otherwise every such ledger would fill its quota.

**Cost.** A shared etcd needs its own `--auto-compaction-retention`.

**Tests.** `test_a_removed_key_is_warned_of_if_the_bucket_does_not_tell_of_its_versions`,
`test_the_history_of_a_shared_etcd_stays`.
