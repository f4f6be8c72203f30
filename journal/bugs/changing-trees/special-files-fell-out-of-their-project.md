# Special files fell out of their project

**Seen** on XFS: a restored symlink had project 0 in a directory that passes 7 on, with exit 0. Renaming it then failed with EXDEV. Only Lustre's special files had their project saved, and a directory gets its own last, so the link inherited none. A directory that had a project and did not pass it on came back passing it on.

| Way | Works on | Used |
|---|---|---|
| `file_getattr` and `file_setattr`, through `/proc/self/fd` | XFS from Linux 6.17. | Where they exist |
| Take the project that its directory passes on; make it in a temporary directory that passes that on, and move it out | Any kernel, and any user | Elsewhere. It costs four local calls in a backup. A link that is older than its directory's project is saved with that project, which is the one that lets it be renamed. |
| XFS's bulkstat | Reading, as root | No: a third way, for that one difference |
| Give directories their project when they are made, and stage in each | Any kernel | No: every file below a project would lose the veil |

What a new file has inherited is known, so one that cannot get its own is `inexact`. What is already in place cannot be asked without the calls. Its directory is no witness there, since that may be unfinished, so it is not compared.

**Two wrong guesses.** Setting the saved project looked enough. But earlier releases saved 0 for all, and a repair in place from such a snapshot would have taken links out of a project that they used to inherit. Their 0 now means "not known". And the directory was first found by the path of the descriptor through which a link is read without an atime. That lies on a detached mount, and its path starts elsewhere.

The flag is stored as `noinherit` in `Layout::native`, only where a local directory has a project and lacks it. On Lustre it would cost an open of each directory in a project, and is not saved. ext4 with projects could not be mounted; it takes the second way, which was tried on XFS.

**Tests:** `tests/system/restore/test_restore_project_ids.py`.
