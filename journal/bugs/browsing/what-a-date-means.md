# Dates picked the wrong snapshot

**Found by** testers of restores and of the administrator's commands.

| It showed as | Cause | Fix |
|---|---|---|
| After an import with `--time`, every later date gave the import | The last by sequence was taken | The latest contents up to the limit |
| `2027-01-06Z` meant the start of that day | A bare day was known by its length | It is known by what follows it: nothing, or a zone |
| `24-12-31` was a day of the year 24 | `strptime` takes any number of digits | A year has four |
| A run with `--time 1y` "took" a year | The date was stored as the run's start | It is the time of the contents |
| A view that was days old counted as a fresh backup | Only a log gave the contents a time | A view's making does too |

**Tests:** `tests/system/browse/test_dates.py`.

## Contents from after the date

A tester of the core restored "Wednesday morning" and got files that were overwritten on Wednesday afternoon. A snapshot's time is that of its oldest contents, and a run that is resumed, or a
look of several nights, reads on for days. Now a snapshot of a live tree counts only if its run had ended by then. At first a look in a later view was known by having its predecessor's time,
but retention removes that one, as a tester of the fix showed; so the snapshot itself notes it.

Retention had the same fault: `--keep-daily` filed a look's last night under the day of its first, and forgot that day's own snapshot. It now goes by each night's own time.
A run that was resumed the next day did the same. To file it by its end would misfile what was imported with `--time`, so the period keeps its newest prompt snapshot as well.
That left a run that was stopped at 23:59 and resumed at 00:01, which is prompt. To file it under the day of its resumption would cost a site with one run a night
the only snapshot of that night. To keep each period's newest that ended within it would double the weeklies and monthlies of every site whose nights cross midnight.
So the newest of the same day that had ended by midnight stays beside it. That also covers a run that was only slow or paused, and snapshots of earlier releases.

**Tests:** `test_a_time_picks_no_snapshot_whose_run_went_on_after_it`, `Retention.TheLastNightOfALook…`, `Retention.ARunThatWasResumed…`, `Retention.ARunThatReadOn…`.

**With a lasting error** the bug was still there, as a tester of that fix showed: one unreadable file makes every night `partial`, and both extra rules looked only at
snapshots without errors. So `--keep-daily` dropped Sunday's own snapshot for a run that was resumed on Tuesday. The two rules now also serve what is kept in addition, with
snapshots of any verdict. `Retention.NorDoesItAtASiteWithALastingError` failed before.
