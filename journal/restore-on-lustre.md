# Restoring onto a real Lustre

All of this ran on Lustre 2.17.0 with ldiskfs, two metadata servers and four data servers, under emulation. Requests can be counted there, and times mean nothing.

## Durability took three tries

The test restores 25 files, cuts the guest's power at once, and compares after the next boot.

| Sync | Result |
|---|---|
| `syncfs`, as in 0.2.0 | The target did not exist. The client has no such operation. |
| `fsync` of each file and directory | Not tried in a crash: the client's source shows that it sends nothing for a directory. So names and directories' attributes would not be covered. |
| For each metadata server a volatile file, given a new time and synced | 12 names and all directories' attributes were lost. The requests were sent, but a server skips a sync unless the object's version has moved, and a time does not move it. |
| **The same with a new mode** | Nothing was lost. |

A volatile file has no name, can be put on a chosen server, and moves no directory's time. Syncing it commits that server's journal, with all before it. So each file needs
only an `fdatasync`.

## Directories

0.2.0 gave a temporary parent a default and let the directory inherit it, which Lustre ignored on an open descriptor. They are now made with the ioctl that `lfs mkdir` uses.
A directory's servers are stored at the start of `Layout::native`, so the catalog's rows did not change. Finding its server costs the backup no request: the client knows
each FID's server. Each process stages a file in a directory that is laid out like its destination, so that the rename stays on one server.

A directory that came back on other metadata servers, or with a default on other data servers, had no remark. It is now `inexact` with the cause `servers`, as a file is
(`test_a_directory_that_comes_back_on_another_metadata_server_is_remarked`, on a mock). That covers one that was being migrated.

## What only the parent tells

Two things were lost with no remark. Lustre's source has a way to each through the object's directory (`posix/lustre_children.h`). Both were tried only on a mock.

- **The project of a symlink or a special file** is read from `trusted.projid`, or with `LL_IOC_PROJECT`, which also sets it. `mdd_link` refuses a file in a directory that passes on another project, so there it keeps
  the directory's and is `inexact`. A saved 0 is not compared if the snapshot is older than 0.7.0. Test: `test_the_project_of_a_symlink_comes_back_or_is_remarked`.
- **A default layout that equals the root's**, as a plain user. A directory without one shows the root's, but `IOC_MDC_GETFILESTRIPE` on its parent answers ENODATA. That costs a plain user three more requests for most directories.
  Test: `test_a_plain_user_saves_a_default_layout_that_equals_the_roots`.

**Left: the metadata server of a file is not saved.** It could be, at no request. But a file stays on its server when it is renamed, so at the source many lie apart from their names, and a restore puts each with its name.
Nearly every restore would then be `inexact`, and the only way to quiet that, `--any-servers`, gives up the data servers too. It was not built, and has a test that is expected to fail.

## Mirrors

A write marks the other mirrors stale. Writing each mirror directly would spread over many tasks, but it needs every component to exist first and a lease that one descriptor
holds. So the restore resyncs as `lfs` does, within one task, and for that reason only up to 2 GiB.

## Requests for a small file

The aim was 8 to the metadata servers and 3 to the data servers. It is missed: 14.8 and 5.0, from 18.1 and 5.05. Plain system calls, without Sheaf:

| Calls | Metadata | Data |
|---|---|---|
| create, write, close | 2 | 2 |
| A layout: by `mknod` and an xattr; by a delayed create; **as the parent's default** | +6; +5; **+1** | |
| `futimens`; or by name after the close | +3; +2 | +1 |
| `fchown` | +3 | +1 |
| `fdatasync` | | +1 |
| `rename`; with a lookup first | +2; +3 | |
| `listxattr`; reading the project; a fresh `stat` | +1 each | |

Inheriting the layout also keeps the stripe counts of a progressive layout, which Lustre lowers when it is set directly. The reads in the last row are skipped where the staging
directory has nothing to pass on. What is left is a time, an owner, a sync and a rename, and none can go. Creating the file under its owner's `setfsuid` would save 3 and 1,
but root would then act as each user, in a staging directory that all of them can write to. Even so the best sequence took 8.1 and 3.7, with no sync.

Since then a file gets its name by `link` and `unlink`, which cannot replace a user's. The calls of a restore were counted with `strace` on the mock, for 200 and for 400 files, in 0.3.0
and now: that is the only difference, and it is one call more. So the test's limit is 16, where it was 15 for the 14.8 above. That has not been run on Lustre.
