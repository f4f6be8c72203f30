# `forget` removed the only sound snapshot

**Found by** a tester of upkeep, and a reading of the code.

| How it showed | Cause | Fix |
|---|---|---|
| `check` found the newest snapshot damaged, and `forget --prune` removed the sound one before it | The policy never read the reports of damage | Nothing of that source goes without `--force` while a snapshot that would go has other contents for a reported file |
| A night that could not read the damaged file ended that guard | It cleared the report | A report lasts while its file has no contents |
| A damaged 28 February stood for its month and got the extract, while the sound 27th went | Reports tell only of the newest snapshot | The check records which snapshots share each damage, and [their neighbours stay](../../damaged-stretches.md) |
| The last snapshot of a replaced filesystem went | Two filesystems can have one identity | `forget` goes by the [lineage](../../lineage.md) |

**A wrong guess.** Only a backup ends a report, so a copy would have kept everything for good. An old test caught that. There, and for extracts, a report counts only until a check passes or a later pull has published.

**What it costs.** A damaged file that no backup can read again stops `forget` until it is forced. `forget` reads the manifests of all snapshots since the oldest that goes.

**Not changed.** The newest `complete` snapshot still expires. A later one has the last version of all that it could not read, and [what it has dropped](last-copies-expired-by-a-count.md) is kept by evidence.

**Tests.** `test_a_sound_snapshot_stays_until_the_damaged_files_are_stored_again`, `test_lineage.py`, `test_known_damage.py`, `test_a_snapshot_that_is_known_to_be_damaged_does_not_stand_for_its_month`.
