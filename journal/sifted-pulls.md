# A pull that leaves something out

**The problem.** A pull copied a snapshot whole or not at all. So it stopped for good when each new night carried something on that the copy must not or could not have: [a file that the copy had erased](bugs/erasing/a-copy-that-had-erased-more-took-no-pulls.md), or [a damaged last copy](bugs/copies/a-damaged-last-copy-stopped-all-pulls.md).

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

A large file stays out while it has any erased chunk: to take it would store erased bytes again. A directory comes back once something new lies below it.

`--full` stores contents anew, but no equal rows, so at first links and empty files stayed out for good. Now each snapshot inherits the start of the last full backup, and rows stop counting once that is later than the erasure. That does not hold below what the snapshot could not look at, since the source may have deleted those names.
The backup could have written all rows anew. But its guards read stamps, and a full backup of several nights meets links only by chance. Nor could the pull look for a snapshot of that mode, which the origin may forget first.

Snapshots from before the erasure that had not yet arrived get the erasure itself, by its path or owner, and what that finds is remembered too. So do the extracts of older ones. But only `--everywhere` remembers what it finds in those, since a file may have moved on long ago.

## Deleted names

If the source has deleted the files and the origin has not erased them, no new snapshot shows them, but its segments still have the names: in the deletions, and in the rows below those.
To write every catalog anew after any erasure would never end. So a copy keeps four bytes of a keyed digest of each erased name, and looks for such deletions. Whoever has the master key can test a guessed name against those, as against a receipt's subject. A repository that has pulled nothing of the source stores only [the tops](bugs/erasing/erased-names-outside-the-tree.md).

## What it costs

After an erasure in a copy, each pull of that source scans the new catalogs' objects twice more, and their names up to twice. While the origin has any of it, the pull also writes those catalogs whole, once for the filter and once for good, and they share nothing with those of other pulls. That ends when the origin erases the same. It was not measured at scale. Each erasure with `--keep-elsewhere` has a pass of its own, and may have the catalogs written once more.

An erasure by release 0.5.0 left no record of what it took. It still refuses the source until the origin has erased the same.

## With `--keep-elsewhere`

The first try was undone. A tester made four finds on it. Three kept another user's live files out of the copy for good, with exit code 0: if the copy was a night behind, after a late extract, and by owner once pulls were sifted. In the fourth a rename brought erased bytes back. A record of ids and backlinks does not tell which names were meant to stay.

Now the copy remembers the chosen versions and pieces, and the pieces that some name has kept. Nights that come late add to both. Each later snapshot is searched by the erasure's own path or owner:

| A file with | Inside the selection | Outside |
|---|---|---|
| Contents that no name has kept | Left out | Left out, as [a guess](#guesses) |
| An erased version, whose contents were kept or are none | Left out | Arrives |
| New contents | Arrives, but for a link to a file outside | Arrives |

None of this runs once the origin has erased the same from all snapshots in which the copy found it. What the origin carries on then was meant to stay, also if it has forgotten the night that showed the move.

**Why one row is a guess.** Ann is handed a folder, the copy erases its old path, and then a backup sees the move. Or the copy erases, and then the folder is moved. The copy gets the same rows from both: a ctime may be later for any reason. The first history wants the files, and the second must not get the bytes.
Release 0.6.0 refused the source, since to leave them out would have cost Ann her second copy with exit code 0. That cost everybody else theirs.

**Tried in thought.** Marks of kept backlinks, each with a time, instead of the search by path. They would save a pass. But a directory that moves changes none of the rows below it, and a `chown` changes no backlink.

`test_drawn_erasures.py` draws all of this. It passed 48 seeds, and the build before this change failed the first six. The simulator's `erasures` ends with such a pull, under faults.

It showed how much hangs on the clocks. If the copy's is hours ahead of the origin's, the next night passes for one from before the erasure. New work at the erased path then stays out until it is edited, or `--full` stores it anew. The origin's sequence numbers would not help, since a copy that is behind does not know them.

## Guesses

**The problem** was listed as one of clocks, and needs no wrong clock. A copy erases `/guest` while a night of its origin is open, and the next guest's file gets into that night. Three nights later the copy still lacked it, and each pull was `complete`.
No exact answer exists: a secret written just before the erasure, and new work just after it, give the copy the same rows. So the pull keeps it out, and must say that it has guessed.

| When a pull is `partial` | Verdict |
|---|---|
| Whenever it leaves anything out | In a trial it broke 16 tests, and the manual's own procedure. |
| Whenever a pass leaves anything out, and knows some guess | 10 lines in that trial. But one guess that is long over makes every pull partial while the origin keeps what `erase` chose. |
| Sift once without guesses, count, and start again | Exact also for late nights, but writes each catalog twice for as long as a guess is remembered. Not built. |
| **A second round of passes, which alone follows the guesses** | What it finds, no `erase` has chosen. It writes only if it finds something, and is not planned if there are no guesses. |

The search of a late night counts as a guess even if it finds only what `erase` had. That is one partial pull. To take those out first would cut the ties that `--everywhere` follows.

**Accepting.** A repetition of the erasure stores the list of the guesses' keys, also if it finds nothing. To rename the parts would let a listing that lags show neither name, and the bytes come back. To store a new receipt would write all catalogs, and make more nights late.
A file that has moved out is remembered by its id, so to accept one accepts no later one.

**Two mistakes.**
- At first all that a pull remembered was a guess, also the pieces that a late night had *kept*. The first round did not know those, and took a file that had been handed over. An older test found it.
- The drawn test found a second round that took a directory with no guess below it. The first round should have: a file of an earlier erasure had kept it, since that pass ran last. So in 0.6.0 the directory's name came back. The earlier erasures now run before each pass for `--keep-elsewhere`.

The drawn test and the simulator work out each pull's verdict from their own models, and fail for a 3 too many as for one too few. Both at first took an entry for erased by its id. But an origin that has erased a link stores its rows anew, and only a guess still knows that one.
