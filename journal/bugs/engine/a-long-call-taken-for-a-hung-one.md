# A long call was taken for a hung one

**Found by** a tester of mounted filesystems, in plain use.

| How it showed | Cause | Fix |
|---|---|---|
| An image of 400 MiB with 100,000 extents kept a backup from any snapshot. | The [check of its holes](../../holes-need-a-witness.md) sought the next hole from each extent, and each seek passes all the rest: 25 minutes. | One seek for each stretch of data. Every extent is still checked. |
| A sparse file on a server that answers in 1 ms was "Host is down" each night. | Its survey makes up to 32,768 requests in one call, and a hang was judged by the call's age. | Each answered request ends the call's silence (`base/blocking.h`). A walker whose long call gets answers is not stuck either. And a survey stops where reading the holes is cheaper. |
| Large files on a link of 10 MB/s were given up with most of the night left. | Reads of 4 MiB queued behind each other, and none showed anything until its end. | An answer to an earlier request counts for those behind it. Reads begin at 128 KiB, and grow only while answers are prompt. The patience is at least four times the slowest recent answer. |
| A plain user's backup read 600 MiB past a cap of 5 MiB/s. | `mincore` tells who may not write a file that all of it is cached, and the search for a mapping then faulted it all in. | A page far beyond the end shows that lie. Such a file is written back, so that each later store shows. If it is young, 4 MiB of it are searched. |
| Without a deadline, one hung file held a backup for ever. | There was no patience. | It is an hour, on the run's shared clock, since each walker is replaced long before. |

| Not taken | Why |
|---|---|
| Longer limits | Some file is always larger, and each file on a dead server pays them. |
| Any answer from the mount counts | One hung file would hide behind the others. Earlier requests are finite. |
| Taking a plain user's young files for mapped | It was the first form. A tester showed that a file with a plain write every 1.5 s was then never saved. |
| Believing holes after a time | That gives up the guard against false ones. |

**A night that waited far over 40 s.** A data server went down beneath a mount that gives `EIO` after 30 s. Release 0.5.0 took 86 s: no call lived to see the patience of 40 s, so each try waited anew. A call that has been silent for 10 s now runs the shared clock. The first form of this fix took 174 s, since those errors counted as slow answers, and so raised the limit. Only a success within 15 s does that now, or within 1 s while other calls hang, and a call that was left behind counts for nobody. Work then goes on after 44 s in place of 56. But the whole night took 75 s in one run and 165 s in its twin, against 86 and 87 s for 0.5.0. The slow one had a stuck walker, and is not traced. So this is mended only in part, and the rest of such a night may have become slower. The machine was crowded, and no test holds these figures.

**Costs.** A reading of the clock for each system call on a thread, and five more reads at a walker's start. A server's file with more than one stretch for each 256 KiB of holes is read whole.

**What it leaves.** On a full link, many walkers share it among so many files that a night of 30 s finishes few: 2 to 32 in two nights, where 0.5.0 saved about 45, with false errors. To let each walker read one file at a time gave 23 and 25, and was taken out. A survey is still repeated by each walker, and is not kept between nights. On a server that is at most 32,768 requests. The hour runs while a part of the source is silent, also if other work goes on.

**Tests.** `BlockingCalls.*`, `test_slow_answers.py`, `SilentServers.ARunWithoutADeadlineGivesUpAfterAnHour`.

**A fault of the fix.** With small steps, all open files shared a slow link evenly, and a deadline dropped them together. At 3 MB/s, two nights of 30 s with 8 walkers saved 2 to 16 of 120 files. Reads whose answers are late now take turns, two at a time and the oldest first, and a second reading goes ahead of them (`posix/read_turns.h`). Those nights then saved 33 and 50 files. Without the second rule they saved as few as 2 in a night. The turns end if they make no answer quicker, as with a far or busy server, or if the first in line hangs. They begin only after four late answers in a row: when one was enough, a jittery link saved 7 to 10 files in the place of 21.

**A night that outlasted its wait.** With a dead data server behind a soft mount, one walker took 97 s where the wait is 40 s. A call that had been left behind failed in the end, and its fiber tried again. That new call counted as a busy thread. So 224 such calls took all threads, the question to the root got none, and nothing could be given up. All later calls of such a fiber are now left behind too. Test: `BlockingCalls.AllLaterCallsOfAFiberThatIsLeftBehindAreLeftToo`.

**A union's first page.** A tester's sound mergerfs had a directory of 200,000 names that was "Host is down" night after night. The guess was that the hash of its names is one long call, but each of its pages counts as an answer. It is the first page that takes long, 2.6 s against a patience of 3 s, since mergerfs reads all branches before it gives any name. The hash makes that three listings. On a union that request now gets a second more for each 64 KiB of the directory's size. That is the size on the first branch that has it, so a directory that is huge only on another still fails. Test: `test_a_union_may_take_longer_than_the_nights_patience_to_begin_a_huge_listing`.

**The step grew too soon.** The sound link of 10 MB/s was still called down in 5 of 47 runs, one of those with release 0.6.0. Answers that the kernel has read ahead come at once, so five of them can take the step to 4 MiB before any queue has shown, and 32 such reads then wait 13 s. The step now doubles at most once in the 500 ms that a late answer needs. After that, none of 36 runs failed; with eight walkers it was 0 of 16 against 3 of 16. The cause is inferred from that, and no test shows it every time. A quick mount now takes 2.5 s to reach its longest step.
