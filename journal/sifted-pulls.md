# A pull that leaves something out

**The problem.** A pull copied a snapshot whole or not at all. So it stopped for good when each new night carried something on that the copy must not or could not have: [a file that the copy had erased](bugs/a-copy-that-had-erased-more-took-no-pulls.md), or [a damaged last copy](bugs/a-damaged-last-copy-stopped-all-pulls.md).

## Where to cut

Only the last option was built.

| Option | Verdict |
|---|---|
| Store the contents again under a new pack id | Pulls go on, and undo the erasure. |
| Pull, and then erase again | Names and bytes are in the store meanwhile, where a lock may keep them. |
| Drop rows as each segment is copied | Nights would go on sharing segments. But one row cannot tell whether its directory must stay, and sums, notes and projects would need a second filter. |
| **Run the erasure's filter from the origin into the copy, and copy its result** | Its audit checks the result, and all [rules of admission](a-copy-distrusts-its-origin.md) apply as before. |

## What counts as erased

| Rule | Verdict |
|---|---|
| The path or the owner, for good | The next user of that name never reaches the vault. |
| The id, for good | Nor does a file from which a password was removed, after its old versions were erased. |
| **What the origin carries on** | The same stored contents, or for an entry without any, the same row with the same stamp. What a backup stores anew comes back, as it does in an origin that has erased. |

A large file stays out while it has any erased chunk. A directory comes back once something new lies below it. `--full` stores contents anew, but no names, so links and empty files stay out: the first test of that expected otherwise.

Snapshots from before the erasure that had not yet arrived get the erasure itself, by its path or owner, and what that finds is remembered too. So do the extracts of older ones.

## Deleted names

If the source has deleted the files and the origin has not erased them, no new snapshot shows them, but its segments still have the names: in the deletions, and in the rows below those.
To write every catalog anew after any erasure would never end. So a copy keeps four bytes of a keyed digest of each erased name, and looks for such deletions. Whoever has the master key can test a guessed name against those, as against a receipt's subject. A repository that has pulled nothing of the source stores none.

## What it costs

After an erasure in a copy, each pull of that source scans the new catalogs' objects twice more, and their names up to twice. While the origin has any of it, the pull also writes those catalogs whole, once for the filter and once for good, and they share nothing with those of other pulls. That ends when the origin erases the same. It was not measured at scale.

An erasure by release 0.5.0 left no record of what it took. It still refuses the source until the origin has erased the same.

## What was undone

A tester of this change made four finds with `--keep-elsewhere`. Three kept another user's live files out of the copy for good, with exit code 0: if the copy was a night behind, after a late extract, and by owner once pulls were sifted. In the fourth a rename brought erased bytes back. A record of ids and backlinks does not tell which names were meant to stay.

That is worse than the refusal which it replaced. So such an erasure leaves no record, and pulls are refused until the origin has erased the same. The way on is to judge each new snapshot by the path or the owner, and to remember only the contents that no name has kept.
