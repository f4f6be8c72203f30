# The veil on parallel filesystems, and in order

On the mounts of parallel filesystems, files are [made in a staging area again](#back-to-the-staging-area-on-mounts). What comes before that section tells of the first design.

**The problem.** In 0.6.0 a restored file cost 8.3 metadata operations on `simfs://`, where its backup costs 2.2, and 1.74 times the plain calls through the mount.
[The veil](veiled-trees.md) was refused on every filesystem that has layouts or syncs each file, and with `--in-order`, which is the manual's way after a disaster.
Four of the 8.3 only looked at the file again: a lookup and a status after its move, and both once more in the inspection.

Operations a file, metadata + data, by `restore_url` and `restore_mount`. The rows marked as trials had switches in 0.6.0, and a fence that was too weak.

| | `simfs://` | Mount |
|---|---|---|
| 0.6.0 | 8.32 + 3.00 | 31.9 + 18.6 |
| Trial: ask the open file for its ctime | 7.32 + 3.00 | 31.2 + 17.6 |
| Trial: the inspection's lookup brings the status | 7.32 + 3.00 | 31.9 + 17.6 |
| Trial: the veil, with `mknod` and an xattr for the layout | 5.34 + 2.99 | 23.8 + 13.6 |
| Trial: the veil, and no inspection | 3.32 + 0.99 | 22.7 + 11.6 |
| **The first two, and the veil with inherited layouts** | 4.32 + 2.99 | 21.3 + 7.7 |
| **And the answer to a write tells the ctime** | 4.31 + 1.99 | |
| Plain calls, which use `mknod` | | 18.1 + 11.0 |

The mount is level with the plain calls only because inheriting is the cheaper way. Plain calls that inherited would be fewer too.
The write's answer is a change to simfs, and so no gain on a real filesystem: Lustre's answer has the attributes already.

## The fence

| Option | Verdict |
|---|---|
| Create in the open directory, after a look at the staging area that lasts 100 ms | The trial's. A walker that is stopped after the look brings back a name that a user has removed. |
| `mknod` by the whole path, then the layout, then `open` | Not built. Between the calls a successor may have put its own file there, and the late walker would hold that open for writing. Only the call that makes a file may open it. |
| **On a mount: one `open` with `O_EXCL`, by the whole path** | Chosen. A stopped process is never inside a call. A stalled machine can be, which the manual lists. A Lustre client holds locks on the path, so the move should evict one that is stalled for long. That is read from the design, and was not tried. |
| On `simfs://`, follow the path before each create | Not built. It costs a request for each level, and is still two steps. |
| **On `simfs://`, the request names the staging area** | Chosen. The area is striped over all servers, so each checks its own stripe in the same step, and its removal is atomic. This is a new field in simfs's protocol. It costs nothing, as a cached path does on Lustre. It fences `mkdir` too, which no mount can. |

A restore that starts anew now removes the old attempt's areas before it takes the veil over. In the old order, a command that died between the two left the old walkers unfenced on simfs.

## The layout

On Lustre a layout [costs 6 requests by `mknod`, and 1 as the parent's default](restore-on-lustre.md#requests-for-a-small-file). With the first, the veil would have cost what it saved. So the real directory's default is set before each file that needs another.

- The default is set by the whole path too, with one `lsetxattr`. Through a descriptor, a late walker would change a finished directory.
- Two makers race for the default. The plan was to give each small directory to one task, but files go in the order of their blocks. So threads of one walker take turns, which the kernel's lock on the directory forces anyway. Between walkers the layout is read back, servers included. After one wrong file, that walker uses the staging area for the directory.
- The simfs mount now inherits as Lustre does. So the tests run Lustre's code against four real data servers. **None of this has run on Lustre itself**, only on its mock.
- CephFS takes a layout on an open, empty file, and needs no default.

## What the veil brought with it

- **A file that a dead walker left may not be durable.** Where `syncfs` works, the finder's next sync covers it. Where each file is synced by its maker, it was compared, found equal, and never synced. `TargetObject::adopt()` does that now.
- **A slow walker cost a second pass.** A run of a task that failed removed its file's name, in case it was half written. But it also fails when its area is being cleared, or a speculative copy has replaced the file, and then it removed a good one. Four mounts showed that at once. "Gone" now removes nothing.
- **Forwarding a handle tried the old path first.** A client remembers no missing name, so on 32 cores hundreds of threads spun on the one lookup of `.sheaf-*`: 35 s of CPU for 6,000 files. Four cores did not show it. The way that worked last now comes first.
- **Symlinks lost their project through the simfs mount**, and the benchmark tolerated 30 such entries. No ioctl reaches a symlink. The mount now has Lustre's `trusted.projid`.
- **In order,** the directories above the listed paths are handed over early, so they stay in sight. Each has a stand-in in the veil, under the same path, and handles are forwarded as before. Below a directory that passes a project on or has a CephFS quota, a move could fail after all the work, so nothing is veiled there.

## The inspection stays

Leaving it out would give 4.3 operations on `simfs://`, in place of 6.3. That is right only if nobody can have reached the tree. Other users cannot enter the veil. But root can, and so can a plain user's own jobs, and `chown -R` or a purge of old files does so without meaning to.
Nothing short of a look at each file shows that none has. So the goal of 4.5 is missed.

## Back to the staging area on mounts

Making a file by its whole path had weakened a promise. A client that stalls inside that call has followed the path already, and its request may arrive after the restore. It could bring back a file that a user had removed, or change a directory's default layout. In 0.6.0 only NFS had such a gap.

**No single request can close it.** A request to create names a directory and a name, and nothing else. The server decides by that directory and the caller's rights, and root has all rights. Once a user has removed the file, the directory differs from the one in the veil only in its place and its attributes, and the server looks at neither. So it cannot tell the late request from the timely one.
The request must name something that is gone by then. Either that is a second object, as in a link from the staging area, or it is the directory itself.

| Option | Operations a file through the mount, over the plain calls' 29.1 | Verdict |
|---|---|---|
| By the whole path | 28.8; 0.99 | The loser. It is in "Veil new trees on parallel filesystems, and in order". |
| The late walker looks afterwards, and removes what it has made | | Not built. It is usually killed as it wakes, and the directory's time has moved by then. |
| Rely on Lustre to evict a client that holds up the move | | Likely true there, but never tried, and it says nothing of the other filesystems. |
| Each run of a task makes a directory of its own, fills it and moves it in | | Not built. It would cost nothing for each file, but each directory would have to belong to one task, and files go in the order of their blocks. |
| A staging area, and a link into the veil | 38.1 to 39.0; 1.31 to 1.34 | |
| The same, linking the open descriptor | About 2 fewer, by a count of the calls | Not built. A stopped process would then depend on the server to refuse a link to a removed file, where now its own lookup fails. |
| **The same, with a directory's files in the order of their data servers** | **37.3 to 38.5; 1.28 to 1.32** | Chosen. A staging directory's default then changes less often. That gains less where there are many servers. |

So the promise costs a third more operations, and the goal of 1.15 is given up for it. In return, files are made on Lustre by the calls that [were tried on a real one](restore-on-lustre.md), and the race for a directory's default is gone with its code. The tree is still built out of sight. Local disks and `simfs://` make files there directly, and [NFS no longer does](bugs/restores/the-veil-and-a-weaker-promise.md).

**What it showed.** At 3 ms a request, 6,000 files took 24.0 s this way, against 17.5 by the path and 32.6 in 0.6.0. 4.0 s of that went into clearing the area. Each call in flight has a staging directory, and all of them lay in one, whose lock they were made and removed under in turn. 19 machines would have had tens of thousands.
Now each process has a directory for its own: 1.8 s with four walkers, and 20.4 s in all. These are single runs on four crowded cores. With an optimised build, three runs in turn took 17.7 s (16.9 to 18.0) against 30.0 (29.9 to 31.8), which is 0.59. `restore_mount` had 38.2 operations (up to 38.5), which is 1.31.

## Tests

The simulator draws both fences, files that go by way of the staging area, waves, and users who remove files before the paused walkers wake. `test_restore_seeded_simfs.py` freezes and kills real restores to simfs and its mount.
