# A clone was taken for a file on tape

On Storage Scale a file with no blocks counted as migrated. But `mmclone snap` gives the original's blocks to the parent, and copies start with none (IBM's "File clones and disk space management", 5.2.3). Such files were listed every night and never saved, and `--recall` would also have fetched all that is on tape.

Sheaf now asks `gpfs_get_winattrs` for `GPFS_WINATTR_OFFLINE`, as Samba does. The structure and the flag are from IBM's `gpfs.h`. It asks only about files with fewer blocks than bytes, which also finds stubs that keep their first blocks. If the call fails, the old rule holds, and the file is listed.

| Without the library | |
|---|---|
| Read the file | Chosen. It may recall, which costs time, and the summary says so. |
| Keep the old rule | It costs a site without tape its clones. |
| A setting | The default would still be wrong for one kind of site. |

A count of no blocks agrees with any holes, so it is no witness for them there, and a clone is read whole. What `SEEK_DATA` says of a real clone is not known.

**Test:** `test_a_clone_is_saved_and_a_file_on_tape_is_left_there`, on a mock. No real Storage Scale was tried.
