# A source with an earlier `stop-at` of its own was never saved again

**Found by** a tester of the operator's tools. One source had to stop at 02:00, and another, which took until 03:00, at 06:00. After one short night the first
went last, when its time had passed, and so it did on every night after. A new source with such a time never got a snapshot. The passed time also ended the command, for sources that had hours left.

**Cause.** The order of a night asked only which sources are slow. And one flag, `stop_requested`, stood for an interrupt and for any source's time alike.

**Fix.** `shiftsOf` groups the sources by their time to stop, the earliest first. Quick before slow and first turns hold within a shift. The next shift
begins unless an interrupt has come or its own time has passed. The guard against hung mounts kept the last time that it was given, even for a source with none; it now gets each shift's.

**A wrong step.** At first a held-up source gave way only to its own shift, so a dead server took the night from the later ones, as a tester showed. It gives way to all, and its second turn comes last (`test_a_source_with_a_dead_server_gives_way_to_those_with_a_later_time`).

**Tests.** In `test_many_sources.py`, `test_a_new_source_that_must_stop_earlier_goes_first` and `test_the_time_of_one_source_ends_no_other` failed before.
`test_an_interrupt_also_ends_the_sources_that_have_more_time` guards the other direction.

That second turn can come [after the source's own time](a-source-that-gave-way-had-no-snapshot.md).
