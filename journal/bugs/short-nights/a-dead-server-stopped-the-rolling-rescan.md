# A dead data server stopped the rolling rescan of everything else

**Found by** a tester who tried to break [the second backup](../changing-trees/a-night-that-went-back.md), before its release.

**How it showed.** With one data server down, 39 of 100 unlogged changes to directories were still unsaved after 13 nights, all `complete`. And a change that the second backup had saved was still counted in `missed_changes_left`, so each command exited with 4.

**Cause.** A stretch with one unanswered file stays due, and nearly every stretch has one. A share takes the oldest stretches, up to three nights' worth, so it took the same ones every night. And only a whole look took a stretch out of the unreviewed ones.

**Fix.** The snapshot stores when each stretch was last *tried*: swept, but for what a silent server has. A share begins with the stretches whose turn it would be if tries were looks, and goes on with those whose looks are oldest. A try also ends a stretch's wait for a review. Lateness still goes by looks alone. An older release passes over the new field, 69, and only finds the stretches due.

**Not chosen.** To order by tries alone would make the files of a server that was down for one night wait a second period.

**Costs.** While a server is down, a night sweeps up to four nights' worth. If a found file's own server dies just before the second backup, the file is no longer counted as left. Its stretch stays due.

**Tests.** `Rolling.ASilentServerKeepsNothingElseFromItsTurn` and `AMissThatIsSavedBesideASilentServerIsNotLeft`.
