# Seasons: testing where features meet

**Problem.** Lists of segments, folds, the pack table, graveyards, the sweep, projects' rows, the veil, direct I/O and resume points were built side by side. Each had its tests,
and the simulator draws most of them, but it leaves out the real stores, mounts, the command line and the released programs. Features that were tested alone had lost data together before.

| Option | Why not, or why |
|---|---|
| More runs under churn and faults, with a record | They were made too, below. But under churn a checker must allow any state of the run, and a run takes minutes. |
| Keep old repositories as fixtures | They show that one opens, and not what a night, a prune and a copy then make of it |
| **A tree that changes only between commands** | Every answer is exact: a complete snapshot is its night's tree, and no later command may change what any snapshot restores. The first steps can be an older release's. |

`tests/faults/season.py` is that. A season takes one to four minutes on a loaded machine, so CI does not run it.

## What the checks found

An earlier form of the script, which also began from release 0.2.0, played 75 seasons on the builds of this release as they came: ext4, XFS, simfs, its mount and lists of changes, in a directory and in S3.
14 of them drew servers that were down or ledgers that were lost. They found no loss, and one false alarm: on the night that a marker hid saved files, `projects` called that project `in part`.

The losses came from cheaper checks, and **three of the five came with the mend of another loss**, or were left beside it:

| Found by | What |
|---|---|
| Asking where else a mended case applies | A restore kept the files of a directory that was moved in below its target, but replaced those of one that was moved to the target's own path |
| New seeds of `Closing.Each*`, one in 1,700 | Stale contents in complete nights: a file was opened after a registration whose run lost its source at once |
| The same, one in 7,000 | An untouched file with one link had two names in a cut night, and neither was pending |
| The cases of earlier bugs | The rule that no count takes a name from a file brought back a doubled file |
| Asking what a new rule of retention rests on | A full night after a damaged catalog has no last versions, so `forget` dropped the only copy of an unreadable file. Release 0.4.0 does that too. |

So each mend needs a sweep of some thousand new seeds, and the old cases, before it counts as one.

## What held

| Check | Size |
|---|---|
| Each kind of object of a pruned repository and of its copy is lost, rots, is lost with its twin, or is away during a prune | No wrong bytes and no false exit 0. Prune never made it worse. |
| Large and sparse files through source, repository and target, cold and half cached | 9 geometries of ext3, ext4 and XFS |
| A stopped restore in the veil meets users' directories, files and links, other restores and other options | 14 scenes. At first, any directory of the top name had the whole tree restored again. |
| Directories move during cut nights without a log, with `forget --keep-last 1` after each | 28 seasons lost no file. Where that was looked at, the newest snapshot alone had all, so this does not show that `forget`'s guard works. |

## The record under faults

Three machines in network namespaces, four MinIO members and three etcd members. Backups of four sources, restores, `forget`, `prune`, `check` and `copy` ran side by side, while walkers, jobs, machines and servers were
killed, paused and cut off. Every request and answer was recorded, and held against the users' own record. The checker caught each of its planted faults in every run.

No file was lost, torn or doubled, and no snapshot was falsely complete. In one run a `join` ended with an object "missing", and a restore's hold was left as a twin alone, which `check` reports.
Both were written while one MinIO member was down, and a second was killed 3 s after the first came back. That points to the store, which is known to deny objects after such a series, but it was not proved.

Two more runs came after the last features, with 51 faults and 109,636 files judged. One had 19 files closed to all but their owners, in a cut night that listed each as pending.
The checker did not know [that rule](../docs/nights.md#what-such-a-snapshot-holds), and was taught it. 18 had left their names. The other had only been written, below a pending directory; why it was closed was not traced.

The cases of earlier bugs then showed two costs of this release's designs, which lose nothing. A first backup over fresh views took over 12 nights, where it had taken 10. And a copy with a full disk freed nothing, since one pull had joined two snapshots' packs.

## Checks that are still looser than the promise

- `simfs judge` believes every error "Host is down", since a server that is down keeps no record. It should be told when one was.
- The oracle of the mounts lets any directory that moved be closed, if it is listed so. `simfs judge` [also asks whether it came late](judging-what-is-held-back.md).
