# A copy of the files that shares the original's ledger

**Found.** A tester of stores showed a `cp -a` copy at the original's path, as a standby machine does. A backup into it
moved the ledger's head, and the original's backups stopped. A tester of the core did the same with `join`, at another
path.

**Cause.** A place was known by its text alone, and `join` did not look at all.

**Fix.** The ledger also notes the birth time of the directory at each path, under a key of its own that 0.3.0 passes
over. Another birth is refused until `rebuild-ledger` adopts it. `join`, `limit` and `abort` check the place too. A
tester of the fixes then named the ledger inside the original, which had noted no place; the directory around such a
ledger now counts as one.

**What did not work, and what is left.** Inode and device numbers differ between machines and mounts of one store, and a
marker proves nothing where both paths are the same. Where there are no birth times, as on NFS 3, the ledger notes four traits: the inode numbers of two folders and the ctimes of
the two configs. A new mount may change the first and a repair the second, so only a directory that has kept none is a copy.

A clone of a disk's blocks answers each call of its filesystem alike. So the ledger also notes the device's serial number or uuid, as sysfs shows it, and a check does not resume on another.
The mount's id was not used, since each reboot would change it. An image is known by its file's birth: its inode number changed with each mount of sshfs, as a tester found.

| Where the files show no disk | What stands in | Tested on |
|---|---|---|
| btrfs | The disks that sysfs lists beside the mount's. One that stays is enough, so replacing a disk raises no alarm. | A real one, of one disk |
| LUKS | The disk below | A made-up sysfs |
| ZFS | The dataset's `f_fsid`, which by OpenZFS's source each new dataset draws | Made-up values |
| NFS | The server and the path there. Each machine has its own note, since two may know one server by two names. | Made-up values |

A clone that a server puts behind the same export answers every call as the original would have, so no client can tell. A machine that sees an export for the first time cannot tell a clone from another name. A copy of a whole pool keeps its datasets' ids. In these cases, whichever gets the next snapshot is the original to the ledger.

**Cost.** A directory repository with its ledger elsewhere needs `rebuild-ledger` after it is put back from a copy, as
after a move.

**Tests.** `test_a_copy_of_the_files_at_the_same_path_keeps_off_the_ledger`, `test_a_copy_at_the_same_path_is_noticed_without_birth_times`, `test_a_clone_of_the_disk_keeps_off_the_ledger`. `test_a_clone_behind_the_same_export_keeps_off_the_ledger` is expected to fail.
