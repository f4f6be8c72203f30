# The rolling rescan, and lists of changes

**The problem.** A real log leaves changes out, and a weekly rescan of a billion files does not fit a night.

**Whose turn.** A model showed that a turn by path can be dodged for ever, by renaming a directory before it comes: after a year its
last look was 365 days old, and 2 by id. Shares by the date, or by rank among the ids, miss turns after a failed run or when ids are added.
So the turn is a hash of the directory's id, and the cursor is stored with the snapshot. A share in plain proportion takes the period plus
one interval, so the lap is shorter by the longest interval, with a quarter to spare. The snapshot also keeps when each arc was looked at,
which gives the oldest look exactly.

**Where in the run.**

| Place | For | Against |
|---|---|---|
| Before the cuts, like a walk | The catch-up mends whatever it does | It comes before the night's changes, and every change of the day looks like a miss |
| After the names are settled | The catalog is a tree | A file that is stored then may have other links than its names, and nothing would mend that |
| After the refresh, before the late records are read | The night's changes are saved. The reading that follows anyway is the one that must come after the look. | The late window grows by the length of the share |

The last was chosen. A name that differs is explained if a late record moves either object, or if its lookup had failed. Without the
second rule, 6 of 1,000 seeds with I/O errors took a false gap.

**Names are compared and not mended.** The other end of a missed rename is seldom in the same share. Mending one end would drop a
subtree for up to a week. So it is a gap.

**Finding the directories** reads all names, which is nothing beside a sixth of the tree's files, but would be most of a run that comes
minutes after the last. A share below 1/256 therefore waits. A huge directory's turn is not spread over nights: its ranges are spread over
the walkers, and the largest that we know of is a fifth of one night's share.

## Lists

A list can be a gigabyte, and the lead may be another machine. It is sorted into segments by the command that opens the run, and the run's
parameters name those. Nothing pins them until the run is open, so the first stage verifies them, and rescans if they are gone.

Names are mended in one stage and directories listed in the next. Together, a new directory was walked once for its own line, once for its
parent's, and once for each line below it.

The model needs "and below" for every renamed directory, but for a difference of views with ids. Here any directory under a new name is
rescanned, whatever the list says. That costs a status for each file below it, and no reading. In return exclude rules are applied again
without a second mechanism, and a forgetful list is still right, unless the directory came back to its name or there are no ids.

On a live tree a name that differs may be in tomorrow's list, and a rescan for each would make lists useless. So there the share compares
names only in directories whose mtime is older than the last run.

The example for btrfs reads the binary send stream, since the text dump escapes some paths and not others. A path in the stream holds only at
its place there, and new objects pass through made-up names, so the script keeps its findings in a tree that follows the renames.

**What a list saves.** A million empty files in 100,000 directories on btrfs, 1% rewritten, 4 walkers, on a machine of 32 cores at a
load of 70 to 120:

| | Calls | CPU | Time, three runs |
|---|---|---|---|
| Rescan of the snapshot | 1,330,000 | 45 to 59 s | 7.2, 3.9, 5.5 s |
| From a list | 55,000 | 8 s | 2.8, 1.6, 2.0 s |
| Making that list (`btrfs send`) | | | 8.7, 6.5, 7.1 s |

The aim was a tenth of the time, and it was missed. The calls fall 24-fold, but on a local disk a call is so cheap that starting, reading
most of the catalog's blocks and the stages' commits weigh more. With cold caches the ratio was 1.7. Here `btrfs send` alone takes longer than
the rescan. A list pays where calls are slow or capped.

**Found by 40,000 seeds of lists.** On a live tree a directory had two names, since its old parent was renamed after the list was made. The
old name was kept, the next night removed it, and no list ever named the new one again. The place that is given up is now listed, and
the next run looks at all that is listed.
