# `check` dropped what it had found

**Found by** a tester of upkeep. Each time it said "No problems were found", and files did not restore.

| Scene | Cause | Fix |
|---|---|---|
| A backup and a `forget` ran beside `check --read-data`. | A finding went with its forgotten snapshot, though the new one shared the bytes. | If a finding is set aside and a fresh listing has a snapshot that the check has not seen, the check is in doubt. That counts as a problem, also in the metrics, until a quick check has followed and read those packs. |
| 10,450 packs were damaged, and `--repair --from` mended 10,000. | The list of suspects was cut without a mark. | It has a mark, which only a reading of all clears. Until then each check fails, and a repair reads all. A full list of 0.5.0 counts as cut. |
| A resumed check had met an archived bundle. | The quick check that followed replaced its report. | What only a reading finds is carried into the next run's result, so the verdict, the metrics and `join` all see it. |
| A manifest was away during one check, and then came back. | Known rot that no catalog led to counted as read. | While a snapshot cannot be read, all suspects stay. |

Keeping the suspects in a table would spare the repair its full reading. It needs a new kind of object with a life of its own, for a case in which most of the repository must be read anyway.

**Cost.** A check beside a `forget` may be followed by a quick one. If the newest catalog of a source was pruned before its audit, the packs are read again.

**Tests.** `overlooked_damage_test.cpp`, `test_rot_stays_known_while_its_manifest_is_away`, and `test_an_archived_bundle_that_a_resumed_check_has_met`.
