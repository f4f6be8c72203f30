# Ways in which short nights gained nothing

`EqualNights` objects if two nights in a row read nothing and leave the same work. It did so in about one season of 20,000. None of these lost anything.

| Scene | Cause | Mend |
|---|---|---|
| With a lasting log, `--full` is followed by `--rescan` (season 80029002) | Each walk just fills its night, so nothing is read again. A rescan was put off only after another rescan. | It is also put off after a `--full` that has left work. |
| Without a log, after `--full` (season 100040344) | Files are read again after the passes. The walk and one pass filled the night, and the pass counted as work on what is owed, so each night began a new look. | A look stays open for a second night, which has no passes. |
| A tree with many empty directories | A directory that a look had not come to counted as a part of it only if it had entries. The empty ones were merely owed, so a new look began before all were listed, and made them pending again. That went on for ever. | `isPartOfLook`: whatever has been saved is the look's. |
| After `--full`, most of the tree moves behind the look (season 160004194) | The look had ended, and stayed open for the readings until they had had their share of its nights. Each night sought the same files at their old paths, and a miss leaves no trace. | `wasInVain`: a whole night for what is owed that gains nothing ends the look. |

## The rule

Work is either the look's or owed. No new look overtakes the first kind, so that shrinks. A look never turns what was saved into the second kind, so on a still tree that shrinks too.
And what is owed keeps the next look waiting only while it gains.

The third scene was found by chance, with one that was built for the second: it never ended for 11 of its 50 lengths of a night.

**The first mend of it failed.** It changed only `leaveListing`, and season 808 then stalled. `postponeListing` had its own copy of the old test. So a night spent 98 of its 115 calls on the paths of
eleven empty directories, set each aside as owed, and closed before it had listed one. Both now ask one function.

**Not chosen for the fourth:** remembering the directories that a night has missed. That makes a moved directory cheap, but not a million deleted files. Ending the look wastes one night in either case.

## Seasons in which the test was wrong

Season 320019092 has one file. The test took its log away during three nights in a row. Each did all its work in a fifth of its time, and rightly listed the root as pending, so there was nothing to gain.
Such a night, which met a gap, never closed, and lists one entry, now counts neither as idle nor as a gain.

In season 173001844 a look's first night ended where the last look's had, which is allowed, and left the look open for a night that would have completed it. That night drew a `--full`, began at the root as it was told to,
and ended at the same place. No further `--full` begins until that one is complete, so this cannot repeat. Such a night now counts as the first idle one, and the next must still gain.
