# Checking the promises on separate machines

The simulator leaves out the real store, ledger, source and command line. So the promises were checked once more from
outside, on 21 virtual machines, knowing only the documents and what the commands print. [docs/promises.md](../docs/promises.md) has only the
latest check; the earlier ones are here, in order. The first one's build was that of "Record what the commands say while machines fail".

## What is checked

The judge says whether a snapshot is right in the end. It cannot see a run that lost acknowledged work and did it again,
or that claimed success for a moment. For that, every line of every command is stamped with the time, and a machine that
takes no fault asks for `snapshots` and then `status` in a loop. In that order, a listed snapshot followed by open work
is a real contradiction, and no race. The checker requires that `saved` is never below a count acknowledged before the
question was asked.

Its limits: it compares counts, not entries, and only as often as `status` answers: 121 times in the longest run, of 705 s.
Restores were recorded without `status`, so for them it checks only the ending. `test_fault_record.py` plants twelve
lies in a record, and each is found.

## What it found

- **Restoring again over a finished restore moved every directory's mtime**, and still said `complete`. It was found by
  accident: the power was cut 7 s after a restore had ended, and the same command was run again. The judge
  reported all 29,001 directories. It needs no fault: 968 of 968 on one machine, into simfs; the one directory looked at on a POSIX target kept its time.
  Fixed by d8ed605, "Leave a directory's time alone when a repeated restore to simfs has nothing to do"; the case on one machine passes since.
- **A slow job holds the end of a stage.** With one machine at 20 Mbit/s, 23.9 of 24.1 million files were saved after
  33 s, and then only 8 walkers were busy until 42 s. Waiting tasks are stolen; what a job has begun, or has yet to upload,
  presumably cannot be.
- **Under churn the walk is the smaller part of a run.** Without faults, 24 million files were walked in 25 s and merged by 41 s.
  Catching up took until 119 s, and sealing then waited over 30 s for a single task. In the run with the faults,
  following departures ended at 337 s, and one stage of settling kept 64 walkers and all five remaining store machines busy for over 130 s.
- **Takeover on a saturated store passed 10 s.** Two backups and a restore shared the machines, just after a power cut. One
  shard was fenced after 1.9 s, but its successor's first checkpoint came after 11.2 s. `status` itself took 5 to 7 s to answer.
- A restore that lost power before it had made a directory started anew. Three machines that had already joined the old run ended
  with exit code 1, "the run was aborted", and did not join the new one.

## Wrong guesses

- A run was expected to take 30 to 60 s, from the speed of the walk. The first took over 160 s, and a time limit
  killed all its jobs while sealing. It resumed and passed, but the plan of one run for each few faults had to go.
  One run of 705 s took most of them, so a failure would have been hard to attribute. Its churn ended after 402 s; a
  second run had churn during a power cut.
- Takeover was first timed from `status` alone, as the moment that the dead job owned nothing. That gave 2.9 s for the destroyed
  machine and 1.6 to 2.4 s for killed leads. It was too kind: `status` names no owner for a shard without a checkpoint. The checker now
  also waits for the successor's first checkpoint, which gives 4.8 s and 1.8 to 5.8 s from the same records.
- The replacement for the destroyed store machine did not start. Later tests ran on five of six, and a second machine's
  drive was emptied in its stead. The timed walks are therefore slower than the first one, and may be bound by the
  store, which would make a lost job look cheap.

## Again, on one machine

The walk, the seal, the catch-up, merges and restore changed after that, so the check was repeated in network namespaces,
with `tests/faults/campaign.py`. Runs took 4 to 65 s, and a few faults each. The build was a478cd3, "Link the journal
of rounds". No backup broke a promise. Restores did, twice, for one reason: the ledger fences a job's commits, but nothing
fences its writes to the target.

- **Requests outlived their process.** A job was cut off from the target, one way, and the others finished the restore
  1.7 s before the cut healed. The judge then found 617 temporary files and 23 directories with a new time; with the
  cut the other way, 411 files. The job had closed its sockets, but the kernel kept their queued creates and delivered them.
  30eec9a, "Drop a simfs client's undelivered requests when it gives up", closes with a reset. Its test fails
  on the build before it, and five restores with such cuts passed after it.
- **A walker that wakes late still writes.** This was [mended later](late-walkers.md). With a host paused until the restore had ended, two runs
  passed, presumably because the job woke first and killed its walkers as stuck. With the walkers woken 0.2 s before their job, two of two failed.
  A walker that ends itself after oversleeping would narrow the window but not close it, and rests on a clock. A sweep for temporary
  names cannot catch what comes after the end. Neither was built. Closing it needs a target that can evict a client.

Three mistakes were the check's own:

- The checker reported 10.0 s without a successor. The record showed a new lead at work after 2.2 s: it had blamed that kill for
  the takeover of a shard that was made 7 s later, and lost to another kill. It now leaves out a shard that `status`
  showed not to exist after the fault. The limit is unchanged, and the same record gives 2.9 s.
- Faults first struck as soon as a run opened, and killed hosts that held nothing: no takeover followed. They now wait until
  every host is busy, and the backups were done again with a million files. In restores that still mostly meant the
  `directories` phase, where neither bug shows; hence `--phase`.
- The first restores had their scratch in a local directory, so the lead listened on loopback and worked alone. They are not counted.

A last round ran on f5e5d6a, "Strike runs on the one-machine cluster with a list of faults": 9 full runs, 9 incrementals and 8
restores, with every fault but the late walkers and eight of the twelve cuts, and then the stale ledger and the restores without it. All passed.

## A third time, with backups and restores side by side

Since then restores make their files in a workshop, slow jobs get rivals, and merged segments are removed during a run.
The check ran on 20 machines of 2 cores, on af8ad78, after a rehearsal of the same fault plans in 42 network namespaces.
One long run had made failures hard to attribute, so `tests/faults/round.sh` gives every two or three faults a source, a
target and a repository of their own. The judge passed all 16 backups and 14 restores. The rehearsal found more than the machines did, because it came first:

- **MinIO denied objects that it had acknowledged.** Started 9 s after all six members had restarted, `backup` and `restore`
  both failed in 0.1 s and advised `sheaf abort`, while other jobs finished the same run. `curl` alone showed why, in three
  restarts of three: for about 16 s, a member that sees too few others answers 404 for new objects, and 503 for old ones. The single MinIO of the
  one-machine cluster cannot show this. Since 2a8946f, "Ask every endpoint before an object counts as missing", the case passed twice in
  namespaces, where it had failed twice, and once on the machines. A listing also lacked a new object, in 1 probe of 29. That was [guarded against later](short-listings.md).
- **Two scratch places on S3 shared their runs**, so `join --scratch B` joined a restore whose checkpoints were in A. Only
  overlapping rounds showed it. Fixed by d984853.
- **`status` called a closed run `incomplete`** if it closed between two of its reads, once in 30 incrementals. Fixed by 9059dec.
- The late walker of the last check now changes nothing: 3 runs of 3 into simfs, 6 of 6 into a directory, and one on the machines.
  Of the four tests that came with that fix, one also passed on the build before it, and was replaced.

Not fixed then: [a slow job](heats.md) still lengthened a run from 27.8 to 39.0 s, though destroying a job cost nothing that could be
measured. And with a store machine destroyed, all work stood still for [40 s without a warning](lost-store-member.md), until MinIO gave the member up.
[Out of process ids](running-short.md), `join` aborted or exited with a bare "Resource temporarily unavailable".

The check's own mistakes:

- `--walkers 1` without `--jobs` means a job for each core. The first rehearsal started 896 jobs and used up the machine's process ids.
- The fault that sleeps through the end waited for a `checkpoint` line, which `join` does not print, so five runs passed with no
  fault in them. It now reads `status`, and the campaign repeats a run that its fault missed.
- The checker wanted a successor for a lead that was killed after its run had closed. An answer that the run is closed now
  counts even if it was asked for just before the kill; the limit is unchanged.
- One pause came a second after its restore had ended. Its repeat lasted 9 s, less than the checker's window, so the woken machine's
  next takeover was blamed on the pause: 10.7 s, against 6.9 s for its own shard. The checker was left as it is, and flags both records.
- The last restore was first judged without `--from` and `--to`, and 3 million files were called lost. Its snapshot had been dated by a
  machine 5 minutes behind. With the recorder's own times, the same restore passed.
- Short phases escape a recorder that polls. A target with 100 ms of latency showed `publishing`, both `clearing`s, `links` and
  `closing`, and a store of 40 disk operations a second showed a backup's `publish`.

Its times: a stopped walker was replaced after 3.2 and 4.2 s, 32 killed leads after 1.8 to 4.9 s, and 8 lost machines after 1.3 to 6.0 s.
The campaigns on one machine passed on 9059dec (`full`, 18 runs), 30b3531 (`restore`) and ee08fcc (`incremental`, 30 runs, but for `status` above).

## A fourth time, for the first release

Commit 1739cbb ran eight rounds of job faults on 17 machines, with 3 million tiny files under churn and a restore of 800,000 beside them. All results were
right, and 17 killed leads had successors after 1.6 to 3.9 s. But one machine of four at 5 Mbit/s made the backup take 48.3 s
against 28.4, and a quiet one 21.7 s against 11.5. [heats.md](heats.md) is the answer to that.

## A fifth time, with incrementals and timed series

Two things were new. Every round had an incremental from the change log beside its full backup and its restore. And since the machines' speed drifts,
`series.sh` runs each slowed round next to a fault-free one, three times. To fit that into the time, four separate small sites ran a series each.
A first pass on 32085da looked for bugs; the figures in the manual are from later commits.

- **The judge called files `stale` after nights without any fault**: 7 of the last 10 nights of one campaign, then the 41st night of another, and
  one of 141 on plain simfs. In the case examined, the file's true mtime had gone back to its first value, with the ctime unchanged. simfs sets an mtime in two steps, and logs the
  second; the churn had been killed between them. So the source had broken the assumption of the log. The churn now logs a record
  first, and ends in good order on SIGTERM. After that, 210 nights with killed churn passed. The first campaign's records were deleted unread, so its cause is presumed.
- **Healthy jobs were called slow** while a MinIO machine was cut off: three of four in one backup. 891fa5b meant to end that, and it still happened.
- **A `backup` whose own machine dropped to 5 Mbit/s printed no progress for 33 s**, and returned 7 s after the run was published. 891fa5b changed how such a job finds the lead again.
- **A destroyed MinIO machine stalls a backup for up to two minutes.** The first pass had only cut a member off, for 44 s, and saw pauses of 5 to 9 s. When one was destroyed, the full backup
  stood for 91 s while the incremental and the restore went on; then those waited, in publishing and in leaving, until the same second. That was also when a replacement machine came up, so
  it was first suspected that only a reset had ended the wait. A second loss without a replacement ended by itself, after 112 s. MinIO's `lock-rest-server.go` keeps a lock for a minute after its last refresh,
  and sweeps once a minute, which fits. If that is the cause, repeating the upload under a new key would avoid it. Neither the cause nor that cure was tested.
- The simulator's `straggler` workload was tried against planted bugs, 1,000 seeds each. Without races 153 failed, and without a lead that resigns 68. Without the heat only 2 failed, and
  none on 49574b2: its runs were too short to outlast its allowance of 15 s. With chains of tasks and the default checkpoint interval, 20 fail if
  the holder is never held, and CI's 80 seeds notice.

The check's own mistakes:

- `check.py` gave a takeover 15.4 s. `status` showed the new owner after 4.1 s, but the machine that prints checkpoints was paused. A successor's first commit now also counts when `status`
  names it as the owner, which it does only after a commit. The limit is unchanged.
- `times.py` passed a round whose summary was missing from a record that had been copied too early. That is now a finding.
- A round was expected to take 22 s and took 40 to 60, much of it in `check --read-data`. Timed series now leave the data unread.

## The rounds for release 0.2.0

`tests/faults/record.py` records `backup`, `join`, `restore`, `status` and `snapshots` on every machine, and `check.py`
checks that record: acknowledged counts never fall, and nothing claims success while work is left. "Passed" means that
it and the judge found nothing, and that `sheaf check --read-data` found each backup sound. No answer was wrong, and nothing
had to be unlocked or cleaned up, but there were [misses](#misses).

The check ran on virtual machines with AMD EPYC cores: 4 of 8 cores for jobs of 8 walkers, 4 of 8 for simfs, 6 of 4 for MinIO
with 2 parity drives, 3 of 2 for etcd, and 2 that watched. Their network is tunnelled, slow and uneven, and their speed drifts.

Each row is one round, run once, on commit 891fa5b unless it says otherwise. A round is three runs side by side on the same machines: a full
backup of 3 million tiny files; an incremental from the change log of another such source, with 300,000 files changed; and a restore
of 2.5 million files. Both sources have churn set to 5,000 changes a second. Throughout, the job machines' clocks were from 5 minutes behind
to 5 minutes ahead, and one MinIO and one etcd machine were 3 minutes ahead.

```sh
# On every machine, with MinIO and etcd from bench/site.sh. The script's header names the variables.
FILES=3000000 tests/faults/round.sh serve 10
tests/faults/round.sh start 10                 # then strike; FAULTS="kill-walkers kill-lead" does so from within
CHANGES=300000 NIGHT_OF=2 tests/faults/round.sh serve 31     # the incremental; start it likewise
tests/faults/check.py */backup10.*.json        # likewise restore10; the judge writes backup10.judge
```

| Fault | Full | Incremental | Restore |
|---|---|---|---|
| Walkers killed at random, and the lead as phases began | passed (74 and 11 kills) | passed (59 and 7) | passed (55 and 9) |
| Job machines cut off for 12 s from the source or target, then from the store: both ways, and each way alone | passed | passed | passed |
| The same from the ledger, then from their peers | passed | passed | passed |
| One job machine paused for 12 s and woken, one killed, and one paused until the end | passed | passed, without the last | passed |
| A machine's metadata and data servers down for 7 s; then power lost on all job, store and etcd machines, and the same command | passed | passed | passed |
| A MinIO and an etcd machine destroyed | passed, after [a stall](#misses) | the same | the same |
| New, empty machines join in their places | passed | passed | passed |
| The machine that runs `backup` and `restore` destroyed | passed | passed | right, but [without a verdict](#misses) |
| Another MinIO machine destroyed, with 3 job machines left | passed, after [a stall](#misses) | not run | passed |
| On 2e1c7fc, still without that machine: walkers and leads killed, a machine paused, and one cut off from the store. An etcd machine ran the fourth job. | passed | passed | passed |
| On e0d363b, likewise, with 3 job machines: walkers and leads killed. Churn began before the full backup, and went on through its own incremental. | passed | passed | not run |
| On e0d363b: the ledger put back by one snapshot | | `backup`, `forget` and `prune` refuse | |
| On e0d363b: the ledger and all job machines destroyed | | | passed: the 3,010,253 files of that incremental, from the store and the password alone |

Small runs on a slowed source or target, with one MinIO and one etcd, added the short phases, and passed. In all, the lead was killed in every
phase of a backup and of a restore but a restore's `open`, which passed on 32085da, and `selecting`. No round had a mounted filesystem. simfs kept its
state through every fault, so a target that loses unsynced writes is left to the simulator.

### Misses

- **A destroyed MinIO machine stalled a full backup for 91 s, and another for 112 s**, with [the setting](../docs/storage.md#a-lost-member-of-minio)
  in place. Sheaf warned after 10 s, and went on by itself. The store served the other runs meanwhile, though two of them then waited at their ends for
  the same moment. The likely cause is locks that the lost member held, which MinIO's source lets expire after one to two minutes.
- While a MinIO machine was missing, `backup` and `restore` called healthy jobs slow, and `status` took 1.6 s instead of 0.4. No timed round below called a healthy job slow.
- If the machine that runs `restore` is destroyed, the others finish, but none prints the verdict. So `check.py` flags that record. The judge found every byte right.
- A slow machine often costs a few seconds more than its share, above all when it is the lead.

### Times

| Over all rounds | Measured | Aim |
|---|---|---|
| Replacing a stopped walker, 3 times | 4.8 to 5.1 s | 10 s |
| From a killed lead to its successor, 97 times | 1.5 to 9.2 s | 10 s |
| From a killed, paused or destroyed machine until others had its shards and role, 20 times | 1.6 to 8.3 s | 10 s |

A successor commits at once, so its first checkpoint holds no new work. These times include the wait for `status`, and all above 7.3 s are from rounds without
the MinIO machine.

One machine of N may cost its *share*: N/(N-1) of the fault-free time. A lost one may cost 15 s more. The tables give the seconds **beyond
that share**, as the median of three rounds, with the worst in brackets. Each round is compared with the fault-free round next to it. The rounds had no churn and no restore
beside them, and all passed, with `sheaf check` in place of `--read-data`. They ran on other machines: 2 cores and one walker for each job, 2 of 8 cores for simfs,
and one each for MinIO and etcd. A slow machine was slow from the start, and a slow lead began the run.

```sh
SOURCE_OF=0 tests/faults/series.sh 30 slow:a none slow-lead:a lost none stuck     # on every machine; a is slowed from outside
tests/faults/times.py */backup3?.*
```

| Jobs and files | Commit | No fault | 5 Mbit/s | 1 Mbit/s | 200 ms of delay | The lead at 5 Mbit/s | The lead at 1 Mbit/s | The lead delayed |
|---|---|---|---|---|---|---|---|---|
| 4 jobs, 4 million tiny | 891fa5b | 20.2 to 23.1 s | -2.1 (-0.8) | -0.9 (4.9) | -1.4 (-0.6) | 0.6 (2.5) | 1.6 (2.6) | 3.3 (5.5) |
| 8 jobs, 6 million tiny | 891fa5b | 19.0 to 24.0 s | 2.3 (2.5) | 2.7 (4.6) | 4.8 (6.6) | 2.6 (2.9) | 7.1 (10.4) | 2.3 (3.0) |
| 4 jobs, 300,000 `small` | 891fa5b | 11.5 to 13.1 s | -0.3 (0.9) | 0.0 (1.0) | -0.1 (1.8) | 1.4 (5.7) | 3.1 (4.2) | 0.8 (4.5) |
| 8 jobs, 450,000 `small` | 891fa5b | 11.5 to 14.6 s | 1.2 (1.5) | -1.4 (1.4) | 0.7 (4.0) | 0.7 (1.2) | 3.0 (3.5) | 0.4 (1.3) |
| 4 jobs, 4 million tiny | 2e1c7fc | 19.3 to 30.7 s | 0.8 (1.5) | 3.4 (5.3) | 2.0 (3.0) | -1.1 (2.7) | -2.1 (7.2) | -2.7 (1.0) |
| 8 jobs, 6 million tiny | 2e1c7fc | 21.1 to 31.5 s | -1.5 (-1.1) | -4.8 (-4.3) | 1.1 (1.8) | -0.8 (2.1) | -3.6 (-0.5) | 2.3 (4.3) |

On 2e1c7fc the series were cut short: the last column, and five of the six faults with 8 jobs, have two rounds. The fault-free time also drifted
by half, so those two rows can show only large costs.

| One job of 8, 6 million tiny files, on 891fa5b | Without the fault | With it | Beyond the share |
|---|---|---|---|
| Its machine destroyed after 10 s | 18.3 to 18.5 s | 19.3 to 20.5 s | -1.3 (-0.5) |
| Frozen once it has work | 19.3 to 20.9 s | 20.1 to 21.1 s | -2.8 (-2.0) |
| Its walker stopped after 6 s | the same | 19.6 to 21.4 s | -2.6 (-2.5) |

The four machines of 8 walkers ran these, on 891fa5b: a full backup of 3 million tiny files under churn, beside a restore of 800,000. All passed.

| Three rounds each, in turn | Backup | Restore |
|---|---|---|
| No fault | 28.3, 31.2, 28.2 s | 14.4, 16.1, 14.1 s |
| One machine at 5 Mbit/s | 36.3, 33.2, 35.6 s | 16.6, 16.1, 16.1 s |
| The machine that began both drops to 5 Mbit/s after 4 s | 36.9, 32.9, 37.4 s | 20.0, 19.0, 22.0 s |

## For release 0.3.0, with mounted sources

Counts could not show a wrong entry on a mount, and `simfs judge` knows files by simfs's ids. So `tests/mounts/witness.py` makes the
tree itself, works in it through a mount during each run, restores the whole snapshot, and gives it to [the oracle](testing-mounts.md).
The machines were virtual, with 8 cores each. Their network is tunnelled, slow and uneven, so times are rough.

Rounds on four job machines, beside simfs, one MinIO and one etcd, while the code was still changing:

| Round | Faults | Result |
|---|---|---|
| Mounted, 300,000 files, full | Walkers and leads killed; a machine cut off from the source, one paused, one cut off from the store | passed |
| `simfs://`: a full run of 1.5 million and a restore of 1 million, beside it | The same | passed |
| The next night of both | Power lost on all job, store and ledger machines; then the mount lost where `backup` runs | Both snapshots right, but see below |
| Mounted, a million files | The mount lost halfway, once on a joined machine and once where `backup` runs | passed |

What broke:

- **The machine that ran `backup` lost its mount, and the command gave up** with exit code 1, while the others finished the run. A
  source that was missing when a job opened it counted as a mistake in the command. It is now an outage of that machine.
- **Windows made a default run 100 times as slow on separate machines.** They had been tuned on one machine. With 100 million tiny files, 64 walkers and a round
  trip of 3 ms, a run made 10,000 to 13,000 files a second, and 1,250,000 after `sheaf limit --greedy`. Allowing for the network's jitter gave
  170,000 to 280,000, against 1,640,000. So windows are off by default. The mounted million had shown it first, at a third of its earlier speed.

That full run ended `complete` after 285 s, of which 62 were spent under the windows: a walk of 112 s more, 57 s of catching up with
5,000 changes a second, and 54 s of sealing, mostly beside a second run. The next night, with about 1.5 million changes, took 110 s, the
first 15 or so under windows and all beside a `check`; 45 s of it were the seal. The judge passed both, though its sample of the first had only 6 files. Neither is a benchmark: the build was
not optimised across files, and each ran once.

### The last check

On "Make windows opt-in", each once:

| Check | Result |
|---|---|
| `./dev mounts --seeds 10000`: 20,009 runs under churn, 16 million changes | all passed |
| `--churn ordinary`, 200 changes a second: 100 runs each on ext4 as root, ext4 as a plain user and a btrfs subvolume; 104 on the simfs mount (160 to 200 a second); 16 on NFS 3 and 4.2 (15 to 100 a second, under emulation) | all `complete` and right |
| `--churn harsh`: 100 runs each on the first three, 78 on the simfs mount | all `complete` and right; 55 names and files hid, as the proof allows |
| 1.17 million names on four mounts, with 138 changes a second, one mount lost at 502,448 files, and walkers killed | `complete` in 134 s; the oracle passed the restore |
| 16 campaigns on one machine each, with a million files: 60 runs and checks | all passed; the slowest successor took 5.0 s |
| All of `/usr`, 139,606 files and 8.7 GB, before and after an upgrade | restored identically |
| `simulate tally`, `nights` and `straggler`, 100,000 seeds each | all passed |
| `catchup_test`, four sets of 100,000 seeds | one failed: 97893, with fanotify's log, skips a file that can be read |
| `Closing.Each*`, 100,000 seeds | one failed: 51644 lacks a file; the 200 or so seeds after it in its range did not run |

One more fix to the settling followed, and 9,487 of the seeds of mounts ran again. Two failed that had passed just before, so they depend on
the order of calls. In 5913, on the simfs mount, an `incomplete` snapshot lacked some 30 untouched files below a pending directory, which the snapshot before it had.
In 8162, a `partial` one, a file with one link in a directory that could not be listed kept its old bytes under its other link too, which was readable and is not listed.
Neither is mended.

## After the pack table, the lists and the projects

A sweep of new seeds on the commit "Trust no old count of links in a night that lacks a server". A failure ends its piece of 100 to 500 seeds.

| Test | Seeds in pieces that passed | Failures |
|---|---|---|
| `Closing.Each*` | 19,500 | One [leak](new-bytes-under-a-name-that-was-left.md), since mended |
| `EqualNights` | 44,800 | Season 80029002, among gaps, has two nights in a row that gain nothing ([since mended](bugs/short-nights/still-trees-that-gained-nothing.md)). |
| `simulate nights` | 9,700 | 40008118 and 40008473 do not end in time, probably as in [silent servers](silent-servers.md). 40000227 was not `complete` without a cause; it passes on the later commits, perhaps only by another course. |

## With the vault, locks, tape, erasing and `~lost`

Two runs on 902dff40, one on S3 and one on a directory, had 73 faults and judged 110,000 files. No file was lost, torn or stale. They were not clean:

- Three moved, pending files were closed to others at their new names.
- `snapshots` on a copy failed once, saying that the config had gone, probably beside the first pull, which replaces it.
- In an earlier run, `check` failed for two minutes, since two roots of pack tables had only their twins. A prune had been killed as a member of MinIO came back. Prune removes twins first, so the member may have brought them back. That is not proved.

Seeded sweeps found what these runs did not: [an unseen file that left](bugs/changing-trees/an-unseen-file-that-left.md) and [a lost copy behind the guard](bugs/lost-and-kept/a-lost-copy-behind-the-guard.md). Each showed in about one seed of 5,000, so sweeps of a few thousand before a change had passed them.
The runs were not repeated after the second was mended.
