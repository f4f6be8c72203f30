# `forget` removed the last copy of an unread file after a rename

**Found by** testers of upkeep and of what one user can do, on bindfs and ext4. Release 0.6.0 has all of these.

| Scene | What went wrong |
|---|---|
| Ids go by path. A folder with a busy file, or with files on tape, is renamed. | The new names had no contents, and `forget --prune` removed the only copies. |
| Ids go by path. An unreadable file is renamed over a saved one. | The name kept the other file's bytes, and the same followed. |
| A catalog is lost while a project is on tape. Later the project is renamed or moved. | The snapshot that had stayed for that project's path went. |
| Each day a user puts a marker into one more folder. | The opposite: no snapshot ever expired. |

**Cause.** A [blind place](../../../src/backup/seal/blind_places.h) was defined by the notes that we had met, and not by what they mean. Only a file that had failed and had no contents counted, while the note of a marker passed for that of a mount. History that was lost was tracked by the paths of projects.

**Fix.** Where ids do not last, each file whose present contents were not read is a blind place. The snapshot before it went unread stays until it is read. A night that lacks its history doubts all of its blind places, by their ids, about whichever snapshot is the last before it. A directory that a marker leaves out is none.

**The hard part** was to keep `forget` useful. A doubt used to pass to all new blind places whenever one of its own had changed or been read. With one busy file a night, that would have kept every snapshot. So a file's doubt passes on only if its name has gone, or another unread name has its size and time. It passes to names of the same owner or size, and each of those answers only for the oldest claims.

**Cost.** Where ids go by path, a file that stays unread keeps one snapshot, and one more for each rename. After 30 days `forget` asks. Sources whose ids last pay nothing until a catalog is lost.

**Left then,** and [mended in part since](an-unread-name-that-changed-hands.md). By path, a file that is renamed over a name which was already unread looks like no change, and a test expects that failure. To doubt each change of an unread name would keep every snapshot for one busy file. A file that keeps changing can also lose its claim at a second rename, if unread files of its owner are deleted each night. A tester also found that it loses its claim if it changes, or moves into a closed directory, while a readable file takes its old name. That looks like the old file, read at last. To pass the doubt on each time would keep a snapshot for ever where some file is busy each night, so that too has only a test that expects it. Older releases pass over the doubt about a lost history, as they did without it.

**Tests.** `unread_copies_test.cpp`, for errors, tape and leases, with the counts of snapshots that stay; `test_a_directory_that_a_marker_leaves_out_is_no_blind_place`.
