# One bad inode failed every listing

**Found.** A tester of stores cleared one inode of a directory store with `debugfs`. Even if it was the twin of an old
snapshot's entry, every restore, backup and check failed.

**Cause.** Only reads knew a bad medium from an outage. A listing asks for each file's size, and threw.

**Fix.** Listings use the rule of reads. A file that fails it is listed without a size, so its reader finds it damaged. A folder
that fails it is damaged: its twin folder is believed if that shows anything, and `check` reports it and goes on. Commands that delete
list both folders of snapshots first, since a snapshot or a hold may show in only one.

**What did not work, and what is left.** `check` still failed on a bad folder of packs, in the listing that tells whether the
repository is small. A filesystem whose listings give no types makes a bad file look like a bad folder.

**The kernel lets nobody remove or replace such a file.** So a prune or a `forget` that met it failed, and a tester of stores showed that one
in a segment or in the reserve stopped every backup, at the seal's attempt to mend it. Such a removal or write is now damage of that key alone: the rest
of the batch goes, prune exits with 3, and the seal and the repair name it and go on.

**Tests.** `test_an_inode_that_cannot_be_…`, `test_one_unreadable_inode_is_damage_of_its_object`, and the two on folders in `test_failing_stores.py`.
