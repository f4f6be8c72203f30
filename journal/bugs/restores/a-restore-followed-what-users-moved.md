# A restore overwrote what users had moved aside or into place

**Found by** a tester of restores, and by a reader of the manual's limits.

| How it showed | Cause | Fix |
|---|---|---|
| TARGET was renamed meanwhile. 2,000 files in it were overwritten, and the restore said `complete` of a path that did not exist. | Each process opened TARGET once, and compared its id with itself. | Each task, each replacement and the verdict first follow TARGET's path. Otherwise the exit code is 4. |
| On `simfs://`, and below a path of over 512 bytes, a directory was overwritten where it had been moved to. | A handle went by id, or by a directory that was kept open. | `Target::leadsTo` follows the names before each replacement and each change of a directory's rights. |
| On an overlay, a directory that was moved into place was overwritten. | There a directory was known by its path alone. | It holds a token from when it is entered until it is finished. |
| With `--in-order`, likewise on any filesystem. | A move showed only in the parent's mtime, which a hand-over sets back. So does `rsync`. | The parent's ctime counts. The restore notes the ctime that its own changes leave, and notes all subdirectories before the first hand-over. |

**Options.** Checking the path once for each batch would have lost up to 1,024 files. A birth time cannot stand in for the token: an overlay renews it when it copies a directory up, and sshfs has none.
The parent's ctime alone was safe, but then one new file in a waiting home kept all of that home's damage. Hence the survey before the first hand-over.

**Cost.** Two path lookups for each replaced file. On simfs and NFS that is one request for each directory of the path. On an overlay, `--overwrite` copies every directory up.
A directory whose parent only got another mode counts as moved, if it has changed too before the restore got there.

**Without a ctime,** as on sshfs, whatever was moved into place looked old. [The census](../../the-census.md) mends that. Its tests on bindfs also showed that libfuse 2 drops a change of the mtime alone, so that no token was valid there and each mtime was `inexact`. On FUSE, the atime is now sent along.

**Tests.** `test_restore_among_moves.py`. The first test of `test_restore_seeded_users.py` failed on 0.5.0 with each of its four seeds.
