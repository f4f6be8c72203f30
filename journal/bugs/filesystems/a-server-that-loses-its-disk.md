# A server that lost its disk during a run gave an empty snapshot

**Found by** a tester of sources, on sshfs. The disk was unmounted on the server after the run had begun, or while it was stopped. The snapshot was `complete` and had no file.

**Cause.** Nothing tells such a filesystem from the bare mount point, so the root must keep one of the last snapshot's names. That was asked only when a run was opened.

**Fix.** A run notes up to 100 of its root's names when it opens (`source/posix/landmarks.h`). Every process looks for one of them before it believes that anything is gone, and after each page of the root.
If none is left, the command fails and the run stays open. A check before the seal would not do: the names would be dropped by then, and with the disk back the same command would publish that.

Users may also rename or remove all that a root has. A mount point cannot change while it is covered, so the two differ: the run goes on if the root's mtime is later than its start, and the filesystem has the size that it had.

**What a tester of the fix found.** A disk that was away for 2 to 8 s still dropped files: sshfs answered for the noted name from its cache, or had it again after the wait, and the first ENOENT was then believed.
Now the filesystem's size is asked too, which no cache answers, and a call is repeated after any doubt. Any call that finds nothing is repeated once, since the disk may be back by the time of the question.
The size may differ by a tenth: that of ZFS moves with every write, and a rename of the root's only name was refused. These were checked on sshfs itself. They have no test here: a mock whose name was absent for one call passed without the repeat too, and the rest takes the 21 s of a real cache several times.

**Left.** If users replace all those names and put the root's mtime back, the run is refused. The ctime would not tell either: sshfs has none, and to mount an overlay without its lower layer can move it.
What remains is a directory with other names and an old time, on a disk of the same size, and so is a mount point with stray files. To go on there would lose every file; to refuse loses one run.
`test_users_may_replace_all_of_the_roots_names_and_put_its_time_back` expects the failure.

**Cost.** On such sources, about five more requests for each name that has gone.

## Others of the same kind

- **A bind mount of a directory that had been deleted** could be opened, and then every call looked like an outage, so the backup waited for ever. It is now refused, as a source that does not exist is.
- **A crossed mount** of that kind was saved empty, also between two nights. A top that has become empty now keeps its last version and is listed, as a mount that has gone does. A tester of that fix lost files when the disk went
  in the middle of the walk. An absence below such a top is now an error if the top is empty, or if its filesystem has changed its size by over a tenth.
- **An ext4 that had shut down** was blamed on its files. The probe asked for the root's default ACL, which the kernel answers from a cache. It now asks for another xattr.
- **Going from views back to the live tree** was refused as another filesystem, though the other way was known. One rule now serves both (`kinshipAcross`).

**Tests:** `tests/system/sources/test_lost_roots.py`; `test_the_live_tree_goes_on_from_its_snapshot_but_not_from_that_of_another`, `test_a_tree_without_lasting_ids_goes_on_from_its_view`.
