# One fault stopped all pulls

**Found by** testers of vaults and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| One damaged entry in the origin stopped every source | Reading the entries threw | It costs only its snapshot, as other damage does. The first fix refused its source. |
| The origin had lost the entry of the copy's newest snapshot, which was then "not from this repository" | A gap is listed without its id | The manifest tells which gap it is |
| After a failed `copy --source a`, `--source b` failed with a's damage | The open run had to be finished first | If it fails again, it is given up, with what it had fetched |
| A `join` said that a snapshot "was not published" which had come after its run began (from reading) | It compared the origin's clock with the copy's | It goes by the run's own list |
| A first pull was given up while it published, and all later ones were "tampered with" | The extracts had come first, and used only parts of the packs that the rest needed | If the copy's own pack has all that a new snapshot needs, and nothing has been erased there, it is stored again and serves |
| A first pull that was killed while it took the master key was refused, or went on as a plain copy | Its key counted as a further password, and for a moment there was no config | Such a key does not count, and the config's twin stays until it is replaced |
| A vault's pull failed whenever its origin pruned a snapshot | Nothing planned again | The same command does |
| Such a pull fetched everything again | It replaced its run | The run plans again, and counts the packs of its last plan as fetched |
| After a `prune` between the given-up pull and the next, the refusal was back | The unused parts had gone | For a source with extracts, a pull may add to a pack. Each byte that the copy's snapshots use comes from the copy's own. |
| One rotten version in the origin kept all later nights out | A pull fell back by source, never by snapshot | Tasks note what they cannot read. A stage finds the snapshots that need it, and the run plans again without those. If none is left, it stays open, and tries all again when it is resumed. |

Another order of publishing would not help: an old extract and a new snapshot each use parts of a pack that the other does not.

**What it costs.** Each new plan reads and copies the new catalogs again. A damaged snapshot that has been passed over cannot follow once it is mended, since a copy takes only what comes after its newest.

**A wrong step.** A manifest that was not found counted as damage. A sweep of erasures beside a paused pull showed that a snapshot with a new edition was then passed over for good.

**Left.** A pull starts anew if the origin forgets all that it had planned while it is stopped. That costs only time.

**Tests.** `test_pulls_past_damage.py`, `test_a_first_pull_that_has_published_only_its_extracts_goes_on_after_a_prune`, `HostileOrigin.ChangesNoByteWhereItMayAddToAPack`, `test_a_damaged_entry_costs_only_its_snapshot`, `test_a_join_expects_only_its_own_snapshots_whatever_the_origins_clock_says`, `Vault.AFirstPullThatIsGivenUpAfterItsFirstSnapshotLetsTheRestFollow`.
