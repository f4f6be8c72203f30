# A report of damage named a file, and no bytes

**Found by** a tester of the operator's tools, in eleven ways.

**Cause.** A report held only an id. It did not say which version was damaged, only a backup ended it, and each reader made its own guess.

**The rule now.** Damage belongs to packs, which the check's record has. A report says only that a file of the newest snapshot refers to them. It drops nothing, and ends when the file is stored again or those packs have been read soundly.

| How it showed | Fix |
|---|---|
| After a repair, a stale report made a night drop the sound last version of a file that it could not read. `forget` then took the only copy. | The copy is kept, and its report goes with it to the new id. |
| A drill of an old version failed the morning check for a sound new one, and cost that one in the same way. A drill of an extract told no backup. | `reportHeirs` reports the files of the newest snapshot that share the failed packs, by id or by path, also in an extract's source. |
| What a restore had met counted nowhere until a check. | `restore` and `dump` report as a drill does. |
| A mended vault failed the morning check for ever. A repair beside a backup made it `partial`. | A check that has read all noted packs ends the earlier reports. |
| In a copy, `forget` took the last sound version after a drill, or if a pull had come during the check. It did so anywhere if the file had been saved by a rename. | It goes by [stretches](../../damaged-stretches.md), and no longer by the check's counts and time. |
| An open backup was `complete` over a damaged file's successor, or over a damaged catalog. | The seal also looks at a reported file's paths, and a late report of the catalog makes the night `partial`. |

**Not chosen.** Packs in the reports themselves. Release 0.5.0 would misread them, and `projects` would have to scan a catalog to find their files.

**A wrong step** kept reported files in `~lost` too. An old test showed why not: a deleted, rotten file would be in every snapshot for a month, and stop every copy. The snapshot before is in doubt instead.

**Cost.** A drill or a restore that fails looks each failed file up in the newest snapshot. The rows of a large report that a check ends stay in the store if a backup might be reading them.

**What remains.** `mount` and `diff` note only packs, so their finds reach `projects` and the backups with the next check. `forget`, `explain` and `last-proved` heed them at once.

**Tests.** `test_known_damage.py`, `ReportedDamage.ALateReportOfTheCatalogForbidsComplete`.
