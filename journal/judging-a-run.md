# Judging a run from ground truth

## The problem

Under churn there is no one tree to compare a snapshot with. The promises allow any name and any contents that
were true at some time in the run, and demand only what was there throughout. The check has to do that for 1.2
billion entries, long after the run, without trusting Sheaf's code.

All figures are single runs on a 32-core virtual machine that other work kept at a load of 50 to 120.

## Choices

**Replay by object, not by time.** The churn model recomputes the set of objects below the root after every
change. That needs one order over all servers, and a walk for each change. The judge instead turns the servers'
journals into a list of tenures (parent, name, from, until) for each object that changed, and computes the rest
from the seed. An object is owed if no parent that it had during the run leads outside the source. This may
excuse an object whose ancestors were outside only while it was elsewhere; it never accuses wrongly. For a backup
of the whole filesystem it is exact.

**A listing by id, with the data version.** A restore proves the bytes, but took 46 s for 10 million files, and
reading it back another 50 s. The listing has the size and the data version, which pin the contents that the
catalog claims, and is checked in 4 to 5 s (33 CPU seconds, Sheaf's own listing included). So every snapshot gets
the listing check, and a restore or a sample shows that the stored bytes match the claim.

**One bit for each object.** Lost entries are the clear bits after the listing has been read, in any order and
in parallel. A second bit marks the directories that some name refers to, which finds orphans.

**Restores are matched without the catalog.** A restored path may be a copy of whatever had that name during the
run, and passes if it equals one of those at one instant. So the names table, which restores use, and the
backlinks, which the listing uses, are checked independently.

**Times from the snapshot, by default.** That makes the judge one command with no preparation. It also lets
Sheaf choose its own window, so `simfs mark` gives independent bounds, and the tests for stale entries use them.

## What it found, and where it was wrong

- It accused Sheaf of wrong modes on two or three directories in each run at 5,000 changes a second. They had
  been removed before they could be opened, while their children lived on, so no true attributes were to be had.
  Sheaf now lists such a stand-in, and the judge accepts it only if the directory really died in the run.
- With the servers' clocks ten minutes behind, it found stale files after a `--full` run. That run had dropped
  the count of open writers, and the rule about lately changed files, which reads a clock, had been hiding it.
- Now and then (12 times in 100 million files) it called a directory's mtime stale that was the
  live filesystem's own. I had assumed that a server applies changes in the order of their stamps. One that spans
  servers can be applied after a later one. An mtime now counts as replaced only by a change that is later in both orders.
- It took the cluster's switch to say whether a log was owed. A run that keeps losing its log falls back on
  listing again, so it now goes by the proof that the snapshot states.

202 runs in a row (nights, rescans and full runs, of a few thousand files at 1,000 changes a second, half of them
of a subtree that others moved into and out of) were restored and judged without a finding.

## Parts

On separate machines a 64th part of 100 million files cost 30 CPU seconds, of which its listing was 2. Every part
computed the id of every object to see whether it was its own, and read all journals on one thread. A part now
looks at each directory, and at the files only of those on its servers; and journals are read side by side. Every
part still holds the whole history, since the range of a part is known only once its listing starts. So one part
for each machine is cheapest.

## Churn

Churn cannot remember where a billion files are. Drawing victims from the computed names would miss more and more
as the busy places are renamed. So it draws a directory, whose id survives renames, and lists it. That costs one
more operation for each change, and 13 MB of memory at 1.2 billion files.

The first version did not hold its rate. Moves of directories wait for one lock, and in time every worker was
waiting there. Two alternating runs of 15 s each, asking for 5,000 changes a second:

| | Changes | CPU seconds of churn | Of the servers |
|---|---|---|---|
| Workers free to queue | 49,525 and 52,483 | 6.7 | 25 and 27 |
| At most 16 directory moves in flight, changes started in ticks of 10 ms | 74,909 and 74,837 | 4.1 and 4.5 | 14 and 18 |

Behind a backup's queues, at a round trip of 2 ms, 256 workers still made only 860 changes a second. Changes now
start on time, each as its own fiber, with up to 8,192 in flight.

## diff

10 million files took 66 s on 16 threads, with switches between fibers at the top of the profile. Asking for a
file's first MiB together with its size saves one round trip of three, but only took the CPU time from 267 s to
245 s. With a thread for each core it takes 38 s.

## The judge believed the accused

A reading of the code showed three ways to fool it, and each worked. It passed a snapshot with every pack removed, since
without `--restored` it compared only the data version that Sheaf claimed. It passed an empty `partial` snapshot that called
the root unreadable, on a healthy filesystem. And Sheaf chose its own standard of proof.

- **Bytes.** `sheaf dump` for each sampled file would derive the key 400 times. One `restore --paths-from` into a temporary
  directory costs a tenth of a second on small trees, and tries the code that users need.
- **Excuses.** The first version had `simfs set` keep a list of its faults in the first server's settings. That changed the
  greeting, so release 0.2.0 could no longer talk to simfs, and no comparison with it could run. It was also only the
  client's word. Now each server writes its faults into its own journal, with true stamps, beside every other event.
- **Partial snapshots.** Of 131 under I/O errors the judge had failed 63. Below something that could not be listed, a
  snapshot rightly keeps old names, old bytes, two names of a file that has since lost one, and a `name~id` of an earlier
  night. With those four allowed there, and only there, 120 seeds of five nights pass (`test_partial_nights.py`).
