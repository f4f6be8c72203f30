# A change log that takes most of the night to read

**The problem.** A Lustre client reads a log in one stream, at about 139,000 records a second in LU-15481's test. The lead found each cut by reading to the end, and the tasks then read it all again. A tester of outside systems showed the result on the mock, with one pass slowed to 70% of the window: three nights published nothing and cleared nothing. The lead's pass was lost at each deadline, so no night gained. Each `sheaf metrics` read the whole log too: 402,049 records for a lag of 400,000.

## Finding the end

A clear for no user already told whether an index has been given out ([What Lustre logs](what-lustre-logs.md)). Doubling and halving finds the last one, in about twice the logarithm of the new records. A cut then reads 16 records for the position's hash, and waits for the holes among them.

| Question | Answer |
|---|---|
| A hole further back? | The reading waits for it, as long as a cut did. The server numbers a record under the change's locks, so the number is the change's place in time. A cut that begins a walk is followed by no reading, so it still scans the last hour, which it finds by going back in doubling steps. |
| How long a tail? | 1,024 was the first guess, one for each server thread. A night of 500 records would then read each twice. |
| What else read the log? | The search for an `OPEN` record went to the end when the mask had none. It now looks at the last 16, unless a failover's worth of knowledge is at stake. And each probe of one record fetched 512 KiB. A stream now starts with 512 bytes, and doubles. |

`metrics` needs only the index, and reads 2 records in that scene. It no longer reports a fresh hole as a gap; the next night does.

## Making every night gain

Halving the reading is not enough. At 70% the reading ends as the run begins to close, the changed file becomes pending, and the next day's log takes the next night.

| Option | Verdict |
|---|---|
| Leave it to the tasks' checkpoints | A resumed run does gain. But it must then read a day of late records, which the next run reads again, so it never catches up above 50%. |
| Copy into the run's folder, as a walk does | An `abort` or a lost ledger would then turn cleared records into a gap, and a rescan. |
| Copy beside the refresh, to the end of the night | Sketched first. A short refresh publishes early and wastes the rest, and a copier that outlives the cuts needs rules of its own. |
| **Copy to a folder of the source, stop in time, and run again** | Taken. |

The copies are those of a walk (`LogCopies`), in a folder named by the sequence that the run is to publish. A run that goes on from the last snapshot first follows their chain, and reads the source from its end. A missing or damaged copy is a gap. Before the copier clears past the last snapshot's last cut, it checks that cut, since nothing else could show later that a crash has undone it. `erase` removes the folder, since records have names.

Copying stops when a third of the time that it has taken would bring the run to its closing. A log that is still long is *behind*. The catch-up already knew how to do without the rest of a log, for [a server that is down](silent-servers.md), so that is all it takes: the root is pending, and the next run starts at the end of the copies. Unlike a silent server, this one shows its newest changes to the refresh. So its true end is handed on as the place that must still exist, and its restarts are watched.

**The seeded tests.** A fifth of the Lustre seeds now have logs that are long from five records on, and half of their busy nights stop after one batch. Four of the first 1,000 seeds said "walked without a gap". A night that was behind had not come to a lost record, so the rescan came a night later, and rightly. The check now waits for a night that is not behind. `simulate nights` copies such logs under its faults.

**A cost that the tests caught.** The copier's cut took a night from 36 seeks, the test's bound, to 42. Each cut had sought the log's first record to probe the registration. It now repeats the last probe that was accepted.

**A loop that they caught.** Batches were repeated until they reached the cut. Where a log had lost its tail, the cut lay behind the copies, and the copier spun for ever. That is now a gap.

**What is left.** Records that come during a run are read by tasks, with no limit of time, and again by the next night. A seek still scans up to one log file of about 260,000 records in the client's kernel, which the mock does not count. On a real 2.17 with 1,000 files, a night fetched 112 blocks of the logs where 0.6.0 fetched 147.
