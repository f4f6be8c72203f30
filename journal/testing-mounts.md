# Testing mounted sources by seed

## The problem

Release 0.2.0 passed 100,000 seeds of each simulated test, and still lost files on ext4. Those tests used a source in
memory. The one test of a real mount under churn had no hard links and no rotation, renamed nothing over a linked file,
and excused what the manual excused. So the real source had to run under seeded churn, against an oracle that knows only
the promises, and through the command line, so that the old release could show that the test finds things.

## What drives the churn

| Option | Result on 0.2.0 |
|---|---|
| A process that changes the tree by the clock | Kept, as `--churn`, since a rate such as 200 changes a second means something to a site. A run takes 3 to 5 s, because only a cap makes it long enough to meet any change, and no failure can be repeated. |
| A FUSE filesystem that changes between requests | Not built. It tests FUSE, and not ext4's listings, its reuse of inode numbers, file handles or fanotify. |
| `ptrace` or seccomp notification | Not built. They would catch calls that bypass libc, and Sheaf makes none on a source. |
| **A preloaded library that announces each call and waits** | Chosen. A seed of about 4,000 calls and 1,100 changes costs 0.9 s of CPU. The test learns what Sheaf is about to look at, and can move just that. The answer can be an errno, so faults come by the same way. |

The library also adds a day to the clock and to all later file times before each night. Otherwise every file would be
seconds old, and the rules that trust settled times would never run.

Seeds repeat less well than hoped. The changes follow the calls, and one walker still has several threads. Two calls
that swap places can send all later changes elsewhere. Faults that many orders show come back every time. Of nine seeds
that failed an audit, the best did so again in 8 of 10 tries on an idle machine, and in 1 of 6 on a busy one. So a failure leaves a trace of every call and
change, and is read rather than replayed.

## What the oracle may know

It sees a snapshot as a user does: an archive or a restore, and the skipped list. Ids would have tied it to one release
and one kind of filesystem. Instead each 32 bytes of a file name the file and the write, so any torn mix shows. Directories are told by their
names, and where two had one name, by which explains more of the entries below.

The rule for a source with no log speaks of passes, which cannot be seen from outside. The oracle counts *moments*, the gaps
between two calls: what moved at fewer than three stood still for a whole pass, whichever that was. This excuses a
little too much, since three moves may fall into one pass. So half of the seeds allow each directory two moves a night, and
there nothing below a directory is excused.

The oracle is tested both ways. The tree as it stood at any instant of harsh churn must pass, and each kind of fault is
planted and must be named.

## What it found in 0.2.0

Of 3,000 seeds without injected faults, 1,445 failed: a doubled name in 968, a dropped file in 733, a file that was only
appended to and never saved in 37, a lost file in 11, and a failed audit in 2. A mount that failed every call for a while
made runs `partial`, with the files blamed.

| Finding | Options, with `--sheaf` at that release | Cause |
|---|---|---|
| doubled | `--seed 29 --faults` | A renamed link kept both names |
| dropped | `--seed 6 --faults` | A file was read, and then gained a link |
| dropped, with fanotify | `--seed 23 --account root --filesystem tmpfs --faults` | A name was saved over again and again |
| lost | `--seed 140 --faults` | Reading of a linked file was put off, and the one name that was kept for it moved |
| failed audit | `--seed 10667 --account root --filesystem tmpfs --faults` | "has too many names", after a catch-up |

Ordinary work at 200 changes a second was enough. As a plain user on ext4, 12 of 12 first runs over 3,000 files dropped a
file under `complete`.

## Wrong guesses

- A failed audit was expected without a log, where it had first been seen. No seed showed it there: all nine had
  fanotify.
- The oracle first told directories by their names. A directory that a run finds by its id gets a made-up name, and was then
  taken for another. Each directory now carries its serial number as its group. Empty files are still told by name, and three more
  false alarms came from them.

## What it found in the mends

The share of failing seeds fell from 48% to 7.5% with the rules for a source with no log, and then to 0.2%. The last faults were
each in one seed of a few hundred or thousand:

- A file that slipped from its name while it was read was kept under the last snapshot's name and under tonight's.
- A name kept from the last snapshot won a file's one link against the name under which it had just been read. That came
  once behind a directory that could not be listed, and again in runs that were closed at a deadline.
- One ESTALE from `open_by_handle_at` was taken for a deletion, and a subtree went missing under `complete`.
- btrfs fixes the end of a listing when the directory is opened. A name that was saved over between the open and the `statx` was in no
  listing, though the ctime covered it.
- One failed probe made a walker choose other ids than its run had, which ended the run.
