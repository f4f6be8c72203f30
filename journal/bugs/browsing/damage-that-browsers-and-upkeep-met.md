# Damage that `mount`, `diff`, `prune` or `copy` met did not count

**Found by** testers of upkeep. The project stayed safe, the next backup was `complete` without the file, and a copy's `forget` dropped the sound version. After `prune` or `copy`, even the next `check` passed.

**Cause.** Verdicts go by reports, which name files. The browsers noted only packs, and the other two nothing.

**Fix.** `readRange` tells its caller which file has failed, and `mount`, `diff` and `versions` report those. A mount does so once a second, since every backup reads all reports.

`prune` and `copy` know no files, so they note the packs. When the run has ended, the command reads what each newest snapshot has in those, and reports the files that fail. A vault still writes nothing to its origin.

**Not chosen.** To count a noted pack against every project of its source. Rot in a version of last year would then fail the morning check.

**Cost.** A `prune` or `copy` that has met damage goes through the newest catalogs once more, in one thread.

**Tests.** In `test_known_damage.py`: `test_damage_that_a_browser_has_met_counts_if_the_newest_has_it`, `test_damage_that_a_comparison_of_snapshots_has_met_stops_a_copys_forget`, `test_rot_that_is_met_in_a_pack_counts_for_its_file`.
