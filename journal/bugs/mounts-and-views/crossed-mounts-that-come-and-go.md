# Crossed mounts that come and go

**Found by** testers of mounts, of sources and of the cluster, on the real programs. All of it needs `--cross-mounts`.

| How it showed | Cause | Fix |
|---|---|---|
| A mount with entries that came during the run replaced the saved ones | It looked like one that had come by day | The run keeps marks of the mounts that it began with. One that differs hides the last version. |
| A mount that went during the run gave `complete` without its files | Only a saved id told of a mount, and "hidden" is no error | Its name, and each way into it, fails with `ENODEV`, so the night is `partial` |
| A bound file that went was replaced by its stub, and `/dev/null` replaced a file | Only directories were compared | Files are too: an empty one shows nothing |
| A mount that was away on the first night from a view lost its copy | Without a base no saved id was given to the source | The id of a mount's top is taken from the former snapshot, and kept |
| Beside a view, a file that was bound over a saved one was never seen | The view has only the unchanged stub | The quick check of a status asks whether the view left a mount out there |
| Nights from a list of two views never saw edits in a mount | Neither view holds it | Each such mount is rescanned |

What an automounter mounts comes during every run. So a mount that comes hides only a version that was not hidden the night before.

**Not taken.** Making the run wait for a mount that has gone would cost every night of a host whose containers come and go. Counting any other device as "gone"
would fail a disk that is mounted again under a new name, so the path must also have fewer mounts than it had.
`--full` does not drop what a mount hides, though it once did: a weekly `--full` would then lose a disk that is away that night. Excluding the path for one night does.

Three more have entries of their own: [after a rename](a-mount-gone-after-a-rename.md), [over new files](a-mount-over-new-files.md), and [below a replaced parent](a-mount-below-a-replaced-parent.md).

**A crossed overlay or sshfs that users have really emptied** keeps its deleted files, listed as `hidden`, until it has an entry again or is excluded for a night. That stays. It looks exactly like a lost disk: the
top's new time proves nothing, since an overlay shows that of its upper layer, and a server may have made its mount point anew. The wrong guess the other way would drop a last copy.

**Cost.** A host whose crossed mounts go during a run sees `partial` where it saw `complete`. Forty bytes of the run's state for each mount, or so.

**Tests.** `test_crossed_mounts.py`, `test_last_entries.py`, `ChangeList.TheMountsThatAViewLacksAreRescanned`.

A reader suspected that a night from a list on a view keeps what unproved nights have kept. `ChangeList.ANightFromAViewIsExactAfterUnprovedOnes` found no such night
in 3,000 seeds: the note on a kept directory becomes a hint.
