# Fencing a restore's target

**The problem.** The ledger fences a job's commits, and nothing fenced its writes to the target. In the
[fault check](fault-check.md), walkers that woke after the end left 957 and 1,103 temporary files, and 606 and 1,484 wrong
directory times, in restores that had said `complete`. That entry concluded that closing this needs a target that can evict a
client. That was wrong.

## Options

A walker may be paused between any two instructions, so the call itself must fail or do nothing. Of the ways to make a file,
three can: under its real name, with no name, or in a directory that has been removed.

| Option | Verdict |
|---|---|
| A lease, checked before each call | Not built. It leaves one call for each thread or request in flight, and rests on a clock that a paused virtual machine may not advance. |
| The real name at once | Not built. A crash would leave half a file under its name, and a resumed restore could not tell it from a user's. |
| No name: `O_TMPFILE` | Built, and the quickest. It needs a second way for symlinks, for overwriting and for filesystems without it, and a late file could take a name that a user had freed. |
| A workshop in every directory | Only where it is needed, below. Making it is itself a call that can come late, and it adds two operations to each directory. |
| **One workshop below the root** | The command makes it before the run opens, so no walker can bring it back. A committed stage removes it. simfs needed no change. |

200,000 `tiny` files, 16 walkers, two runs each at top priority, on a shared 32-core machine at a load of 90:

| A file gets its name by | tmpfs | ext4 on a loop device |
|---|---|---|
| A rename within its directory, with no fence | 1.42, 1.38 s | 7.5, 7.7 s |
| A rename from the workshop (3a6c3fe, "Make restored files in a workshop that the restore removes") | 2.06, 2.03 s | 8.6, 8.5 s |
| **A link from the workshop** (2a97c2a) | 1.48, 1.48 s | 8.2, 8.4 s |
| A link, from no name (8cd94e9, "Try making small files without a name") | 1.30, 1.39 s | 7.9, 7.6 s |

Linux takes one lock for the whole filesystem in a rename between directories, and none in a link. On CephFS through FUSE,
2,000 files took 6.4 and 6.9 s before, and 4.4 and 5.4 s with links. Each process has
subdirectories of its own in the workshop, since making a file locks its directory.

On simfs the workshop is striped over all metadata servers, and a temporary name picks the server of the real one, so the
rename stays on one server. `bench/run.py restore --scale 0.5`, alternately, at a load of 80: 337,000 and 243,000 files a second
before, and 371,000 and 365,000 after. That is noise, and no gain. A mounted Lustre gets no such placement.

## What else could come late

Going through every call with "what if this lands last?" found more than the stray files.

- **Temporary names were shared between attempts.** A late walker could stage a large file anew, empty, for another to publish
  over the good one under `--overwrite always`. Every name is now used once, and travels in the task. A crash wastes what was
  written since the last checkpoint, until the workshop goes.
- **A file that is replaced by its equal loses its hard links.** So the files' workshop goes before the links begin, and those have
  a second. If the replacement came in time, the link stage finds the file again by name. At first the link stage also made the files
  whose first name had been kept, so two walkers there could replace each other's. Those files now have a stage before the clearing.
- **On simfs an unlink also removes an empty directory,** such as the one that has just replaced the file. A rename onto a file cannot.
- **A subdirectory that was there before** may be another mount, or under a project quota, and then a link to it fails. For a
  large file that would show only after all its bytes were written. So these get their own workshops, with a look at the main
  one before and after, which leaves a window.
- **That window let a copy replace a file that had links,** since such a directory's workshop stood until the `attributes` stage. Its links now have a
  second one, and each link first removes the files' workshop beside its file, at the cost of one lookup.
- **A hard link was made under its real name,** so a late one could bring back a name that a user had removed. It now goes through the workshop as a file
  does: two more calls for each further name on a path, and one on simfs. Directories stay as they were. One that is made elsewhere and moved takes the
  filesystem's rename lock and inherits from the wrong parent, and a look at the workshop before each would only narrow the window.
- **An open file cannot be revoked.** Copying a large file to a new inode after any crash would close that, at the price of
  terabytes in one task. The late writer puts the time back instead.

[The manual](../docs/restore-internals.md#walkers-that-come-late) lists what remains. Each case of
`test_a_walker_that_wakes_after_the_end_*` has failed on the build before, though one passed there once: it depends on where the pause falls.
The simulator had missed the bug because its target made a
small file in one step, kept no directory times, and was compared before paused walkers woke. All three are changed.

## Directories, and what no design can close

A walker that woke went on through its whole task of directories, and the next. It now looks at the staging area before it makes one, unless it did so
within the last 100 ms. So only the calls that were under way can land, as for the other cases. `RestoreInto.ATaskThatWakesAfterTheEndMakesNoDirectory` shows it.

Those cannot be stopped. A write or a `chmod` on an open descriptor names nothing that another machine could take away, short of replacing the object, and
a request that is already on its way to a server has passed every check of the client. Only the server could refuse it, by evicting that client.
For `mkdir` alone there were two more ways, and neither was built:

| Option | Why not |
|---|---|
| A path that leads through a link in the staging area to `/proc/self/fd` | A network client answers that lookup from its cache, sshfs may follow the link on the server, and Lustre makes directories by an ioctl. It would fence only local disks, which have no other machines. |
| Removing the directory again, after a look that shows the walker to be late | The pause may fall after a `mkdir` that was in time, and the removal would then take a restored directory. |

`RestoreInto.ACallThatIsUnderWayAtTheEndMakesNoDirectory` pauses a task in each of its calls, and is expected to fail. It replaces a system test that hit the moment only by chance.
