# A snapshot's time is the earliest that can be proved

**The problem.** Alerts, retention and a choice by date all believe a snapshot's time. In 0.4.0 four things made it later than the contents: a view that was old when `--make-view` printed it, a list that was made ahead of its run,
a joiner whose clock was up to four days ahead, and a view that was older than the last list, whose hints it then used up.

**Views.** An old view looks like a new view of a still tree, so the command must give a sign.

| Option | Why not, or why |
|---|---|
| Remember the last view's identity, as 0.4.0 did | Misses a view that is old when first met, or not frozen |
| Believe a path that did not exist before the command | A command may mount last week's snapshot there |
| Give the commands a fresh name | Chosen. It also lets a view be released whose path was never printed, so [the transcripts](bugs/mounts-and-views/views-on-record.md) went, with their marking shell. |

The name has no hyphen, since the device mapper doubles those. Any other view is dated by its newest ctime. A scan of the whole catalog for that would not fit into a night's closing, so one stage reads tonight's records alone. If none of them is
older than the last snapshot's record of the same object, the view has all that snapshot had, and is at least as new. The source could not simply keep the maximum: a file that is unchanged never reaches the code that judges ages.
Whether earlier hints are handed on is decided after that stage. To keep them always, for a view of unknown age, would have grown them without end at every site with a fixed name.

**What it costs.** With a fixed name, a still tree's time stands and the alert fires, until the site uses the name. A command that invents its own names leaks a view if Sheaf is killed while it runs.

**Lists.** A night from a list is dated no later than the list, and no earlier than the snapshot before it, all of which it has.

**Joiners.** Only the run's clock dates the contents. The joiner's sets `finished`, which a choice by date needs as an upper bound. The plan was to drop the limit of four days with that. It stays, since lists of snapshots are sorted by
`finished`, and a clock that is a year ahead would put one night last for a year.

**Tests.** `test_site_commands.py`; `test_a_view_that_is_old_when_it_is_first_met_is_not_taken_for_new`; `test_a_joiners_clock_does_not_date_the_snapshot`; `ShortListNights.AViewOfUnknownAgeIsNoNewerThanItsLastChange`.
