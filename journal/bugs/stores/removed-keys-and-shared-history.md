# A removed key that stays, and other programs' history

**Found.** A tester of stores turned versioning on after the keys were made; `key remove` left the old version without a
word. A reader of this journal noted that Sheaf compacts all of a shared etcd.

**Cause.** A refusal to tell of versioning was taken for a no. Compaction has no range.

**Fix.** Only a 200, or 501, means no. Otherwise the versions are listed and removed, or the user is warned. Sheaf
compacts no cluster in which it sees a key outside `sheaf/`.

**What did not work.** A user who may read only `sheaf/` saw no other keys, and still compacted. Never compacting on a refusal would let the ledger of the
manual's own set-up fill its quota. So such a user compares its own count of keys, before and after, with the count of all keys in `/metrics`, which
needs no login. Anything but three equal numbers puts the compaction off to the next round revision.

**Cost.** A shared etcd needs its own `--auto-compaction-retention`.

**Tests.** `test_a_removed_key_is_warned_of_if_the_bucket_does_not_tell_of_its_versions`,
`test_the_history_of_a_shared_etcd_stays`, `test_a_narrow_user_compacts_only_an_etcd_that_is_not_shared`.
