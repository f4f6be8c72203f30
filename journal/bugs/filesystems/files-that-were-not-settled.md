# A file that was being written stayed stale for good

**Found by** a tester of contents, in ten ways: a direct write under way, a store into a dirty page on the server, a mapping of one page of a huge folio, no page map, a mapping made
with the file on tmpfs, an overlay on tmpfs, one copied time on a slow server, and writes around the making of a view.

**Cause.** A file needed a second read for 10 s or 10 minutes, but was settled after 20 ms or 5 s. What can tear a copy unseen can also change the file after it.

**Fix**, in `source/versions/`.

- What needs a second read is not settled, nor is a file with dirty pages.
- In a view, ages count from the making (`view_ages.h`), and where the command may only have picked a snapshot, from its newest ctime.
- On an unknown filesystem the ctime may be the mtime, so other files tell nothing of the server's clock: a file is young for a day.
- The atime was no sound sign of a mapping on tmpfs. Every file there is hashed. An overlay does not tell its layers, but passes `FIEMAP` on, which tmpfs does not answer.
- Sheaf's own mapping is one page out of step, so that no huge page is mapped as one. On XFS a read beyond the end waits for a write; one at the start would turn preallocated space into data.

**Costs.** A file that was young or dirty is read on one more night, and nothing of it is stored twice. A rescan reads all of a tmpfs. Tests that count reads wait 10 s, or preload older ctimes.

**Tests:** `tests/system/backup/test_unsettled_files.py`.
