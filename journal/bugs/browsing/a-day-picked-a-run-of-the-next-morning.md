# A day picked a run that was resumed the next morning

**Found by** a review of [the same fault in retention](what-a-date-means.md). A run began on Tuesday evening, was killed, and was resumed on Wednesday morning, after files had been overwritten.
`restore` of Tuesday gave the overwritten files with no warning, though Tuesday had a sound snapshot, which `forget` had kept for just that. Every command that takes a date did the same.

**Cause.** A day reached until the next noon for any run, so that a night which crosses midnight would count for the day that it began on.

**Fix.** A snapshot of the day whose run had ended by midnight comes first. One that read on stands for the day only if there is none, and only if its run has had no break since midnight. It then gets a
warning. The manifest notes when the last lead took over (`RunFacts::unbroken_since`), which 0.3.0 passes over. A change of lead counts as a break: that errs towards earlier contents, and the warning names the other snapshot.

**What lost.** Ending every day at midnight is simpler. But the shipped timer starts at 22:00, and where only monthly snapshots are left, 31 January would then give 31 December.
The run's timeline shows breaks too, but a copy has none, and would answer otherwise than its origin.

**What is left.** A run that was only paused, and a snapshot of 0.3.0, count as unbroken. They are taken only if the day has no other, and with the warning.

**Test.** `test_a_run_past_midnight_stands_for_its_day_only_if_unbroken_and_alone` puts midnight where it needs it, by the time zone. Three of its cases picked the wrong snapshot before, and the fourth had no warning.
