# Restores went wrong on NFS, under an automounter, under quotas, and where names fold

**Found by** a tester of connectors, on a real kernel in a guest.

| How it showed | Cause | Fix |
|---|---|---|
| A directory that another client had renamed before the restore was overwritten under its new name, with exit 0. | The NFS client answered from its cache of names. | Each directory of TARGET's path is refreshed before its name is looked up. |
| An idle home that is mounted on demand could not be entered. | A bare `O_PATH` sets off no automount. | Such a directory is opened with `O_DIRECTORY`. |
| One project at its XFS quota stopped all: "the target is full". | XFS says ENOSPC for that. | It counts as a quota while the top of the mount has room. |
| One quota on NFS stopped all with an I/O error. | The client's `syncfs` says EIO for anybody's refused write. | Each file's own `fsync` decides. |
| Under a user's quota, each command mended one large file. | Files were staged by the filesystem's room. | A file that a quota refuses, and that is to replace another, is tried once more alone. |
| On a target that folds case, `d` was merged into `D`, and could give it its mode. | An unfinished directory under that name was taken for this one. | Its mark has a hash of its name. The second is `failed`. |

**Cost.** A round of stages for each large file that its quota really refuses. A restore mounts the idle homes that it looks up.

**Left.** A mount that expires while a restore does not use it has not been tried.

**Tests.** `test_restore_in_a_guest.py`, which CI does not run, and two in `verdicts_test.cpp`.
