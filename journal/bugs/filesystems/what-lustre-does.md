# Other assumptions about Lustre

**Found by** a tester of outside systems, from Lustre's source.

**A mirrored file was never saved by two clients.** Each tells the data version of the mirror that it has picked. The proposed mend, to choose a mirror on the descriptor, passes on a mock
and would not work: `ll_ioc_data_version` takes the inode, and never sees that choice. So such a file is judged by its size, its mtime and its layout's generation, which the first write after a resync moves.
A young one is read twice, and again on the next night.

**The request that starts a resync** was 12 bytes, and Lustre reads the 24 of `ll_ioc_lease_id`. It is now 24. No test shows that without a Lustre.

**A directory's `fsync` does nothing** from 2.16 on, so a store or a ledger there acknowledged names that were not committed. The restore's barrier, a volatile file on each metadata server,
is now in `base/lustre_commits.cpp`, and the store uses it too. Each sync of a folder then costs a create, a `chmod` and a sync on every metadata server.

No real Lustre was run. **Tests:** `test_a_mirrored_file_has_one_version_for_all_clients` and `test_a_store_on_lustre_has_every_metadata_server_commit_its_names`.
