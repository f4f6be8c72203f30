# Another filesystem was accepted as the source

**Found by** testers of mounts, of field use and of outside systems: another server's export, an unrelated image, a new simfs on the old port, and a snapshot of another subvolume each gave a `complete` snapshot.

**Cause.** The identity must be equal on all machines, so it leaves the server out, and the roots of all Lustres have one FID.

**Fix**, in `backup/source_match.cpp`. A snapshot keeps the filesystem's birth and its server's name beside the identity, whose form stays, so that older releases and `forget` go on reading it.
Where the identity is weak, the births must be equal. Where they are unknown, the root must have one of its names, or half of them if the server has another name.

**Cost.** On a by-path source, a user who replaces every name at the top needs `--accept-new-filesystem` once.

**Tests:** the last three of `tests/system/sources/test_lasting_ids.py`, and the last of `test_lustre_mock.py`.
