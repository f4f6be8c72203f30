# A wrong clock chose what stays, and what a date gives

**Found by** testers of an administrator's day, of upkeep and of the operator's tools.

| How it showed | Fix |
|---|---|
| One night's clock was three days behind. Its snapshot took that day, and the true one went. | The policy is also applied without the snapshots that are behind, without those that are ahead, and from each jump on |
| That date gave the later contents | A snapshot that was made after one beyond the date stands only for a day that has no other, and with a warning |
| Imported history became `latest` | A warning names the snapshot with later contents |
| In a copy, a date passed over imported snapshots silently | They count among themselves, and one that is passed over is named |
| A month kept only a snapshot that was read in the next | It also keeps the last that was finished within it |

**Cause.** Times alone ordered the snapshots.

**A trap.** Once the snapshots between have expired, nothing shows the jump, and the next `forget` would drop the true one after all. So the snapshot that shows it stays too. Clamping each time to its predecessor's would let one night from the future spoil all later ones.

**What it costs.** A site whose nights cross midnight keeps two snapshots for each week, month and year, and two extracts. `latest` reads one more entry if it was dated by a view or by `--time`.

**Tests.** `Forget.ASnapshotThatIsDatedBeforeItsPredecessorNeverTakesAPeriodAlone`, `Forget.TheNightsBetweenTwoJumpsOfTheClockStay`, `Retention.ARunThatReadOnAfterMidnight*`, `test_last_copies.py`, `test_pulls.py`.
