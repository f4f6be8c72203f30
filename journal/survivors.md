# What moved into an unreadable directory was dropped, though its id still answered

**Found by** a tester of nights. A saved project moves into a directory that cannot be listed. The `partial` night had no copy of it.
This is about sources that open by id; [the others](bugs/lost-and-kept/moved-into-an-unreadable-directory.md) cannot ask.

**Cause.** The old name is rightly gone, the new one cannot be seen, and what has no name is dropped.

**Fix** (`backup/keep/survivors.cpp`). If a listing or a lookup has failed, a stage before the seal asks each dropped object by its id. What is not gone, nor seen to lie outside the source, is put back
as the last snapshot had it, and listed as `hidden`. Its directories come with it even if they are deleted, since they say who may read it. Each night drops it and asks again, so there is no count of nights.

**What lost.**

- To keep tonight's record at the old place, as a short night does: it would show what was written behind the closed directory.
- The note of an unproved night: the summary would say that directories did not hold still.
- To go down from the top that was dropped: after `mv project/* closed; rmdir project` the top is dead.

**Three mistakes that sweeps found.** A kept directory that passed through the tree after the cuts got its place and was not read, in a `complete` night (seed 137 of `Churn.KeepsThemAmongHazards`).
Following departures now reads it. And an error of the night before counted as tonight's, since a merged segment holds the notes of both. My first guess there, a hidden victim's stale name, was wrong.
The judge found the third in 2 of 120 runs: a directory with made-up attributes was put back as if it had been read.

A directory whose path has gone to one that cannot be listed is not put back for its own sake: the new one has inherited its entries.

**Costs.** A night with such an error makes one call for each object that it has dropped. Nothing tells where a file is, so one that has left the source, or has gone to an excluded place, also stays until no listing fails.
A run that has to close at once cannot ask, and keeps only what the night before kept.

**Tests:** `Survivors.*`. The judge now accepts a removed directory as the place of something that is hidden behind an error.

## The trial of mounts did not know these directories

Its seed 88 then failed in about one run of twelve, with `misplaced`. In a trace, two directories had left the source, and an unrelated one could not be listed. A file in them had a new ctime, so it was kept,
and they came with it, listed as `hidden`, in a `partial` night. That is the rule above; the oracle accepted the file, and not its directories.

`was_put_back` now accepts a directory at its last place, with its last mode, if it is listed as hidden, a listing or lookup has failed, and it is or holds something that is kept, lies behind an error, or has been
outside. An independent reader found a first version too wide in the mode and in the reason, and both were narrowed. It is still wider than needed in two ways: it accepts a directory that is outside for good, and
a made-up name below the top of what is kept. No test plants those faults.

About one run in 70 of that seed still failed, for the kept files themselves: one whose last name is taken stands beside it as `name~id`, and one that has lost a link by day is kept under both of its last names.
So the rule also serves a file that is listed as kept and has its last bytes. Two names pass only if both are such. A second reader found that `a` beside `a~id` passed too, so the last names must now differ.
A made-up name still passes where the plain one is free.
