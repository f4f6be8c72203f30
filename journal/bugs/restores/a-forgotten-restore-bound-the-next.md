# A restore that was given up bound the same command months later

What this says of overwriting has been replaced by [two rules](../../overwrite-covers-originals.md).

**Found by** a tester of the operator's tools. `restore latest --in-order … --overwrite` was aborted. At the next incident the same command went on with the old snapshot, skipped the urgent path,
overwrote newer files, and exited 0. A small restore that had met a full disk did likewise. The dry run had shown the new snapshot.

**Cause.** Nothing ended the receipts, or the record in the target. The dry run asked neither.

**Fix.** `abort` marks the last receipt, and the series then binds no other snapshot. For the same snapshot it stands, since `abort` is also the way out of a run that is stuck.
Where only a record that is over three days older than `latest` speaks for the old snapshot, the doubt stops an overwrite: the newer one may be a backup of the half-restored tree, so neither is safe. The dry run takes up what the command would.

At first a record of any age did. `test_a_quota_holds_up…` showed that this refused a plain resumption after one nightly backup.

And at first the receipts of an aborted restore were simply void. A tester of that fix lost a user's edit in a handed-over path, after one night. With `--overwrite` that command is refused too.

**Cost.** Such a restore needs an id. Each restore by `latest` or a date asks whether there are several sources.

**Left.** A restore in order that was never aborted, or only by 0.3.0, still goes on with its snapshot, and says so. That is how it outlasts a lost scratch.
So does any restore within those three days, where nothing tells a new incident from a resumption.

**Tests.** `test_the_receipts_of_an_aborted_restore_bind_no_later_snapshot` and `test_an_attempt_without_a_run_overwrites_nothing_with_an_older_snapshot` failed before.
