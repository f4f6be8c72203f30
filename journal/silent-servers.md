# A server that is down costs only what needs it

**The problem.** Of about 4,100 changed files, a night of 120 s read 2 with one of four data servers down, and 54 with one of 32. A task of 128 files failed whole for one
silent call, and (31/32)^128 is 1.7%. With a metadata server down there was no snapshot, since opening needed every log. On a mount the calls did not even fail: they filled every slot.

## What a silent call becomes

| Option | Why, or why not |
|---|---|
| Keep the step, and spawn the failed files as a task of their own | That task still holds its stage open, so the names, the new directories and the large files of later stages wait for the server. Each kind of task would need it. |
| Answer "later", as a closing run does, so that the file is pending | Much code takes that answer to mean that the run is closing: where a cut rescan goes on, which names a linked file keeps. |
| Publish at once, and run a second night when the server is back | A restart of 10 s would cost a source without a log a whole rescan. |
| **An ordinary error, `EHOSTDOWN`** | Chosen. Errors at any call are what the seeded tests already draw. A file that fails is tried again after its stage, keeps its copy, and is owed to the next night. |

So nearly all of it lies in the one layer that every call passes, and the walk did not change. That layer must tell a part of the source from the whole, since a machine that has lost its
mount must hand its work on, and must not list a million errors. It asks the root. It also waits once, for up to 40 s, so that a restart costs no verdict. Meanwhile it throws as before, so
that a machine which alone cannot reach the server loses its tasks to the others. The wait is the run's, and not each process's (see below). A run without a deadline never gives up, as before.

simfs's client now remembers a server that is out of reach and fails at once, while it asks for a sign of life every 100 ms.

## Calls that hang

A signal does not end them: Lustre, hard NFS mounts and FUSE wake only for a fatal one. So on a mount each call runs on a fiber of its own, with copies of its arguments, and can be left behind.
Only the time in the kernel counts, since a call may also wait for a cap or for a file to settle. Killing the walker frees the threads, which is done at 512. A local disk's calls run in place, so there the
first hang costs one walker and 5 s, and its successors use threads.

Not built: reading each file's layout first, to pass over those on a server that is known to be down. It would save the 0.25 s that each such file holds one of a walker's 32 slots, but only on Lustre,
and it must guess the server from the layouts of calls that hang.

## A silent log

A record only says where to look again, so a log can be read nights late. The run treats it as ending where it was last known to, and hands that place on. What the other logs show is then applied to a catalog
that lacks some earlier renames. Three things follow, and the night does each as one that has lost its log does: the root is pending, what loses its name keeps its last place, and no link count proves a deletion.
One is new. A directory may have moved behind a closed one by a record that cannot be read, while a readable one has its files saved anew. So the way to every changed object is looked up again, once for each directory.

## What the seeded test found

Its first 3,000 seasons had eight failures, of two kinds.

- The filesystem in memory had always given attributes with an error. A silent call gives none, so an object that was met by its id alone was stored with no type, and a later night's audit refused its names.
  Such an object is now listed and not stored.
- I had let a rescan with a silent log put back what it had dropped, as one that has lost its log does. That relies on the next night's rescan, and here none follows: a later night was `complete` with a directory
  that had been deleted. It is taken out. Such a night does not supersede the one before, so `forget` keeps that.

After that, 9,000 seasons passed.

## Result

100,000 files, a night of 120 s, one walker. A quarter of the changed files lie on the server that is down.

| Down | Files read, before | Now | The next night |
|---|---|---|---|
| 1 of 4 data servers | 2 | 3,064 | 1,045, from the log |
| 1 of 4 metadata servers | No snapshot | 3,102 | 1,007, from the log |

Lustre's own log goes the same way, but was not tried with a server down.

**Tests.** `silent_servers_test.cpp`, `test_silent_servers.py`, `test_hung_calls.py`.

**Found by the simulator.** Each came in one or two of 2,000 seeds of `nights`. Seeds take another course after any change, so these hold for d1ae3b06 only.

- 4471091: a file with a name on the silent server gains a link. The night could not confirm the old name, and dropped it. That has since been mended.
- 4470277, 4470627: the run takes over five minutes, with thousands of steals. The next part has the cause.

## The root's server

At first the root was the only sign that the source lives, so its server's outage cost the whole night. Yet a night from the log needs the root no more than any other directory: records name objects by id.
Only opening needed it, to learn the other servers' addresses and the root's id. The handover now keeps those, and a night with a deadline falls back on them. Any metadata server that answers then counts as the sign of life.
The catch-up needed no change: 1,500 seasons passed as soon as the tests drew that server too.

Listing several addresses in the URL would have served a first run as well. But the source's name comes from its URL, and a first run without the root can save nothing.
A mount is opened through its root, so there work still waits.

## One clock for the run

At first each process counted the patience for itself, and began anew after 15 s without a silent call. A task that waits is offered to idle jobs, so among many walkers it seldom came back to one in time.
`nights` showed that in 2 of 10,000 seeds, since it has at most five jobs and allows five minutes. A scene of its own, `simulate outage`, has up to 30 jobs and no other fault. There 14 of 30 nights took
80 to 1,346 s, with a patience of 40 s. Those of 80 s had a second cause: the lead waited for a log, and then the walkers waited again.

| Option | Why, or why not |
|---|---|
| Never begin anew | Two restarts, hours apart, would cost a verdict. And each of 1,000 walkers would still have to meet the task twice. |
| Let each task carry its wait | It changes every checkpoint, and leaves out the lead. |
| Stop moving tasks that wait | A machine that alone cannot reach the server would list errors that the others need not have. |
| **Pass the clock along with the heartbeats** | Chosen. It needs no new message and no write, and any job can tell a new lead. |

Only the way up prolongs an outage. The way down carries just the longest so far, so no echo keeps one going. The counter that told later stages is gone, so a run that is resumed after all its jobs have ended waits once more.

**A last copy could show private bytes.** A file was redacted in a 0700 directory and moved to an open one, and the night could not read it. The snapshot had the old bytes under the new name, for all to read.
Closing each copy that gets a new name would miss a directory that moves or is opened up. So the seal compares the closed directories above each old copy with those in the last snapshot, where it reads that record anyway.

The mirror of that needed two faults: only the silent log told of a move behind a closed directory, and the lookup that stands in for it failed. Such a name now counts as left.

Both closings went in 0.7.0, which keeps [true rights](true-rights-and-one-guard.md).

**The judges** had believed any `EHOSTDOWN`. A server of simfs now journals each start with its last stamp before it, and the judge accepts the error only of an object that needs a server which may have been down.
The simulator asks the same of every error and blind place.
