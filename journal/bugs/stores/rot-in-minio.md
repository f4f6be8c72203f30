# One rotten object in MinIO stopped everything

**Found.** A tester of stores changed four bytes of one object on MinIO's drive. `restore` and `check --read-data` never
ended, a sound twin was not read, and later backups were `complete` on the rotten pack.

**Cause.** MinIO finds the rot itself. It answers `SlowDownRead`, or `InternalError` for bad metadata, or sends 206 and
closes the connection at the bad block. Each of those was taken for an outage.

**Fix.** `store/s3/unreadable.cpp`. Such a read is tried on from the byte where it broke off, at every endpoint. It is
damaged if it makes no headway for 30 s, while each endpoint serves the config and says on its health path that all erasure
sets can be read. Further reads of that object need one try. These failures do not count against an endpoint, so other
objects are read meanwhile.

**What did not work, and what is left.** The first version expected `SlowDownRead` at the bad block, but MinIO sends the status
before it reads, and then no byte. The config alone is no witness: it may lie on another erasure set, or in SeaweedFS on
another volume server. [A later entry](objects-that-keep-failing.md) has other servers. An erasure set that has lost its quorum was
tried only as a scripted answer.

**Tests.** `UnreadableObjects.*`, `test_a_pack_that_rots_in_minio_is_named_and_stored_again`.
