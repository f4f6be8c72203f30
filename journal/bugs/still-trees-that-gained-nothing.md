# Three ways in which short nights gained nothing

`EqualNights` objects if two nights in a row read nothing and leave the same work. It did so in about one season of 20,000. None of these lost anything.

| Scene | Cause | Mend |
|---|---|---|
| With a lasting log, `--full` is followed by `--rescan` (season 80029002) | Each walk just fills its night, so nothing is read again. A rescan was put off only after another rescan. | It is also put off after a `--full` that has left work. |
| Without a log, after `--full` (season 100040344) | Files are read again after the passes. The walk and one pass filled the night, and the pass counted as work on what is owed, so each night began a new look. | A look stays open for a second night, which has no passes. |
| A tree with many empty directories | A directory that a look had not come to counted as a part of it only if it had entries. The empty ones were merely owed, so a new look began before all were listed, and made them pending again. That went on for ever. | None yet |

The third was found by chance, with a scene that was built for the second: it never ended for 11 of its 50 lengths of a night.
Having `leaveListing` count a directory that the last snapshot had listed as empty, or that the look had already left, as a part of the look mends that scene. But season 808 then gains nothing for two nights, which is not traced, so it was taken out.
