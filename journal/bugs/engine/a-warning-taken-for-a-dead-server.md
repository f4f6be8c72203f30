# One warning could make a slow source give way

**Found by** a reader of the tests, as a likely flake.

**The cause.** A source gives way to the others if it stands still and is in trouble. Any warning counted as trouble until the lead's next word, so one whose
counts had stood still already, as in a large file, could be stopped by a walker's death at once.

**The fix.** A warning counts only after 5 s without a word of progress, as when no lead can be reached.

**Test.** `test_a_source_that_is_only_slow_after_a_warning_does_not_give_way` now kills at that worst time. The old code fails it only if its own tick falls into the gap, which one try did not show.

**A trial with a dead server that failed once under load** had another cause, which showed with nights of 7 and 9 s. The healthy source's turn fell into the closing time, so its snapshot was
`incomplete`. It then counted as slow, like the dead one, and stayed behind that in the file's order. Slow sources now take turns.
