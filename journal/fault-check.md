# Checking the promises on separate machines

The simulator leaves out the real store, ledger, source and command line. So the promises were checked once more from
outside, on 21 virtual machines, knowing only the documents and what the commands print. The results and the hardware are in
[docs/promises.md](../docs/promises.md). The build was that of "Record what the commands say while machines fail".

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
- **A walker that wakes late still writes.** This is not fixed. With a host paused until the restore had ended, two runs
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
  namespaces, where it had failed twice, and once on the machines. A listing also lacked a new object, in 1 probe of 29. That is not guarded against.
- **Two scratch places on S3 shared their runs**, so `join --scratch B` joined a restore whose checkpoints were in A. Only
  overlapping rounds showed it. Fixed by d984853.
- **`status` called a closed run `incomplete`** if it closed between two of its reads, once in 30 incrementals. Fixed by 9059dec.
- The late walker of the last check now changes nothing: 3 runs of 3 into simfs, 6 of 6 into a directory, and one on the machines.
  Of the four tests that came with that fix, one also passed on the build before it, and was replaced.

Not fixed: a slow job still lengthened a run from 27.8 to 39.0 s, though destroying a job cost nothing that could be
measured. And with a store machine destroyed, all work stood still for 40 s without a warning, until MinIO gave the member up.
Out of process ids, `join` aborts or exits with a bare "Resource temporarily unavailable".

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
