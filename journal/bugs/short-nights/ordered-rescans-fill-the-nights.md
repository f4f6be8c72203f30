# Ordered rescans can fill the nights

**Found by** seed 9407407 of `EqualNights.LoseNothingGainAndEndComplete`, one of about 16,000: two nights in a row gained nothing.

**Cause.** The source has a lasting log, and a `--full` had left its files to be read again. Each of the next two nights was given `--rescan`. A night had
64 calls, the walk ended at the 56th, and the log took the rest. So each made a whole rescan, as it was told to, and none came to the files. A rescan that is
cut goes on the next night, and a short one leaves time. Only one that just fits starves what is owed, and only while every night is told to rescan.
Nothing is lost, each snapshot says `incomplete`, and a night without the option goes on with what is owed.

| Option | Why not |
|---|---|
| Pass over `--rescan` after a whole rescan that left work | It is given for changes that the log lacks. The night could end `complete` without them. |
| Do what is owed first | The day's changes would wait behind a `--full` of many nights |
| Put the rescan off until what is owed has had as much time, as is done without a log | Chosen, with one night for the time. The handover carries the order, and that night lists the root as pending. |
| Count a whole rescan as a gain | The test would no longer see this kind of starving |

**Test:** `EqualNights.GainThoughEachIsToldToRescan` gives the nights every length around that of the rescan.
