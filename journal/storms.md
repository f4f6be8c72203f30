# Storms: every command at once, under faults

**Problem.** `check.py` compares counts, and [a season](seasons.md) runs one command at a time on a still tree. Neither has projects' rows under churn, or
`~lost`, extracts, erasures, locks and a vault beside each other. The [earlier records](fault-check.md) of that kind came from a script that was not kept, so nobody could repeat them, or review what their checker excused.

| Option | Why not, or why |
|---|---|
| More workloads in the simulator | It has most features, but no real stores, mounts or command line. So it cannot show that an error's advice leads nowhere. |
| Churn and parallel commands in a season | Its worth is an exact model, which that would end. |
| **Record every request and every user's call, and judge afterwards** | A record can be judged again, and spoilt on purpose. |

`tests/faults/storm.py` is that. Three machines back up a simfs and an ext4 or XFS, mostly without its log, into a directory or a locked bucket with etcd. Every snapshot is restored, with `~lost`.
The faults: walkers, jobs, commands and machines are killed or paused; wires are cut; the cache, the change log and the ledger are lost; an old ledger comes back; runs are aborted; and servers of the source, the store and the ledger stop.

## What is held against the record

| Promise | The record must show | Planted fault |
|---|---|---|
| Saved means committed | An acknowledged snapshot stays listed, with its verdict, until a policy drops it. That is never one of the last three. | One is missing; all are forgotten |
| Exactly once | A complete snapshot has each file that lived throughout once, and at its path if nothing on that moved. Only one that was touched may be listed instead. | A file is dropped, doubled or moved |
| Never torn or stale | Each file, in `~lost` too, is a version that it had. In a complete snapshot it is one of the run. | Two versions are spliced on disk; a write is missed |
| Restores are identical | The mode is the file's. A later restore of a snapshot equals its first. | A quiet file is closed in a short night |
| A project's row is true | What has not changed since its time is at its path; if it is proved, also what was only carried about. In a night that skips nothing, its count equals the restore's. | A saved project lacks a file; counts are one off |
| The last copy stays | What the last tree had, and lives, has a copy that is no older, in the tree or `~lost`. A complete snapshot has no `~lost`. | A short night drops one |
| Extracts | One equals its snapshot's projects of the class. | It lacks a file |
| Erasing | No later restore has the leaver's files, under any name. All others are as before. | One is left in `~lost` |
| A vault | No arrival leaves. Each restores as the origin's did, whatever that has erased or pruned since. | It lacks a snapshot, or a file |
| Locks | An inventory lists what was acknowledged before it. After the origin has lost every snapshot, it still passes `check --read-data`, and restores. | It lacks a file |
| Tape | No pull, erasure or prune reads an offline bundle. `--recall` restores all. | One is read |
| A dead server | Only an outage explains an error. The rows and last copies hold in such a night too. | An error has no cause |
| Resumes, and there is a way on | Exit code 0 means `complete`. No command crashes, hangs or fails but as the manual says. After the faults a night is complete, and `check` never finds damage. | A short night exits with 0 |

**What it cannot see.** Its users make no hard links, closed directories, xattrs or layouts; the seasons, the mounts and `simfs judge` have those. It does not compare checkpoints' counts, as `check.py` does, or
search the store for erased bytes, as `test_erase.py` does. It follows a lost file for one night, not for two rounds. It times nothing but deadlines. [The record for 0.7.0](the-record-for-0.7.0.md) has the checks that came later.

## What it found

| Find | Why no other test had it |
|---|---|
| A restore that an erasure overtook said "repeat the command", and each repeat failed alike | The window is the few milliseconds between opening its run and placing its hold |
| `erase` called a sound snapshot damaged, and erased nothing. A moved file had been pending under two names, and had gone to `~lost` with a count of one link. | It takes two cut nights without a log. Only an erasure audits `~lost`. |
| A `check` that an erasure and a prune overtook exited with 0, but noted the newest catalog as damaged. The next night began from nothing, and said no reason. Cut short, one had 479 of 1,078 files, and another none. | The check's own answer was right, and the harm came a night or two later. It showed in two storms of eleven, both with a fault about every second. |

The third came from one error standing for two things: "not found" meant a forgotten snapshot, and also an edition that an erasure had replaced. Reading its other callers gave two more, which no storm had hit, and which a pause at one `open` then showed:

- A `forget` that an erasure and a prune overtook lost its guards, and dropped the only snapshot of a replaced filesystem.
- One that was paused over a night, another `forget` and a prune dropped a night that was in doubt.

All five are mended.

**Wrong guesses.** Servers of the source that stop for some seconds at random gave no night with an error in a record with six such stops: the users wait meanwhile, and so does a night. So one night in five now has a dead server throughout.
The night without a base was first laid to the ledger, which had been lost a second before it. The cause lay 15 s and one night earlier.
A vault was expected to keep for 7 days what release 0.4.0 had copied into it. That noted no time of arrival, so only the policy keeps those.

## Sweeps and unlogged changes

Before most nights that follow the log, and now and then during one, a few quiet files are written, moved or deleted while simfs's log is mute. Such a change counts as under way until a summary's `oldest_look` is later, and from then on every snapshot must have it.
`missed_changes` is a finding unless one was waiting. Whenever the rolling rescan commits, its lead or another of its jobs may be killed. With a lead that threw the [errands'](errands.md) rows away, the first storm reported stale files.

| Try | Changes that a rolling rescan found |
|---|---|
| One change every 11 s, at any time | None of 14: gaps, erasures and `--full` led to a rescan first. |
| Three before each night by the log | 30 of 99, but few of them by errands. Every night looks at a young file anyway, since it may be open since before the log, and saved most without counting a miss. |
| The quiet files are made while the servers' clocks are a week back | Only the sweep or a rescan finds them. |

One of those storms listed a snapshot's skipped entries just as a `forget` dropped it. The checker now takes that refusal on the same evidence as a restore's.
In another, a dead server hid all projects from the very first night, and `forget` refused since its class selected nothing. That is as the manual says, and is now taken until a night has been complete.
Five storms of 180 s, two of them on S3, then held, with 12 leads and 16 other jobs killed in mid-sweep.

## The check for 0.5.0

Five storms ran side by side on one machine, on 56eb377d, each with 270 s of faults. Two were on S3, and two began with release 0.4.0. Their seeds were 4131 to 4135. Each record holds.

| | In all |
|---|---|
| Faults; of those, lost or stale ledgers | 309; 11 |
| Nights judged: complete, partial, incomplete | 97, 16, 124 |
| Restores: from the origin, the vault, an inventory | 485, 295, 8 |
| Files judged: in complete nights, by a project's row, as last copies | 110,300; 188,305; 121,290 |
| Erasures; nights with errors from a dead server | 78; 17 |

One planted fault passed in one record. It lay in an extract whose own snapshot had never been restored, and such extracts were compared with nothing. They are now compared with their own first restore.

For 0.7.0, with no excuse for any mode, seeds 7, 4701, 9102 and 9103 hold. Seed 9104 holds after [a mend of the checker](judges-without-closed.md#the-checkers). Seed 9101 found [a joiner's wrong exit code](bugs/stores/a-late-joiner-blamed-the-store.md).

Two short storms on 2b1337c8, after the last mends, hold too.

Two more records, of 70 faults, came from the earlier script, which also judges layouts, xattrs and hard links, and has four members of MinIO. Its checker does not know that files may be closed, and objected to three.
Each had been written, had then left its name during a short night, and was listed as pending. That is [the rule](../docs/churn.md#rights-and-private-bytes).

## The check after errands and the swinging window

Five storms of 240 s ran side by side, two of them on S3. Four held, and one found [a bug of extracts](bugs/erasing/a-lost-directory-that-had-left-the-class.md).
The checker had not ended on one record after six minutes: it followed each way up from a file anew. It now visits each directory once, takes seconds, and gives the same counts and findings for the other four.
