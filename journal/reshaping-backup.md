# One owner for what a night lacks and owes

## The problem

Between 0.3.0 and 0.4.0 `backup/` grew from 10,629 lines to 16,709, and nearly every fix brought a new bug. A review of its includes found
28 of its 32 parts in one circle. Only the top of `src/` had a test of its layers, and only that had stayed clean. Next to nothing was
pasted twice. It was questions that were answered twice: fifteen mechanisms said what a night lacks or owes. Verdicts by project would
have had to change all of them.

[The last reshaping](layout.md) had made its fixes in the new shape at once, so nobody could show what it had kept. This time no
reshaping commit was to change any behaviour, and that had to be shown.

## How to show that nothing has changed

| Check | Without `mayHaveSurvivors` | Without `mayKeepSubtrees` |
|---|---|---|
| 100 traces of `simulate nights` | All the same | All the same |
| The assertions of `backup_test` and `catchup_test` | 20 tests fail | 18 tests fail |
| **A digest of each night that those make** | 1,553 of 19,530 nights differ, in 26 tests | 1,469 differ, in 47 tests |

The traces are blind to both. The assertions notice when a whole mechanism goes, but they allow any snapshot that keeps the promises,
and most tests that the second change touches still pass. The digest hashes each night's manifest, the rows and stamps of each table,
and the counters. The tests run on a simulated clock with seeded names, so nothing had to be left out, not even the names of objects.
It is `tests/night_digests.py`. With `SHEAF_SEEDS=8`, as here, it takes about a minute on six cores.

| Commits | Nights that differ |
|---|---|
| The layers, the two enums, and the renames | 0 of 19,052 |
| `Lack` and `Tally`, `BackupResult`, `Handover`, and `chooseNight` | 0 of 19,530 |

Each group was compared as a whole with its own base, since a build took far longer than the edits. Both were then rebased over
other fixes, which only the tests have checked.

The first comparison showed 27 lines that differed. They had only changed places: the tests of churn run their seeds on several threads.
The tool now sorts its lines.

The digest sees nothing of what commands print, and one slip got past it. With the texts moved to `lackOf`, a locked directory of which
nothing was ever saved became "hidden behind a mount". That was found by reading a merge conflict, before it was merged.

## What was done

| | Before | After |
|---|---|---|
| Includes that point the wrong way among the folders of `backup/` | 29 | 0, held by `test_layers.py` |
| Enums of tasks | 15 | 1 |
| Headers of `backup/` that number tables | 2, by hand | 1, by their order |
| Files that tell from an errno what a note means | 3 | 1 |
| Functions that set a new snapshot's verdict | 2, of which the second overwrote the first | 1 |
| Files outside `backup/` that use `BackupState` | 11 | 0 |
| Files that decode `Snapshot::resume` | 10 | 1 |
| Files that know which release may have lost names | 5 | 1 |
| Places that write a row of `kRevisitTable` | 9 | 1 |
| Lines of `openBackupRun` | 64 | 36 |
| Rows of the glossary | 21 | 73 |

The review had expected a few hundred lines less. `src/` has about 650 more. They are headers, a comment for each field, and a table in
place of conditions. No mechanism has gone: the ten carried tables are still ten, behind one interface. Merging them changes behaviour.
The parts that keep lost objects still pick notes by their reasons, and `walk/absences.cpp` still knows its own note by its errno.

## Choices

**Table ids.** An enum with a number on each line lets two tables share one, which is what a Python test used to check by parsing headers.
So no line has a number. Free places have names, and assertions pin the ids that other folders own. Tasks keep a number at the start of
each group, since a worker already refuses two kinds with one.

**`Lack`.** The plan had two enums, why and how far. That was too little: restore, dump and browsing ask several other things of a note, and
their sets of reasons differ in ways that may not all be meant. To join them would have changed answers, so each is a field, in one table.
One difference is surely a bug: a restore remarks on a file that was written while its view was made, and `dump` says nothing.

**Debts.** The plan had one `owe` with a `Debt`. The four kinds of debt have no argument in common, so they are four functions. Only
`oweLookup` needs to know whether the night has a log, and its callers no longer do.

**`chooseNight`.** Opening the logs registers a reader, so it must not be done just to have all the facts. The function asks for what it needs,
as `decide` does.

**Words.** Where a word had several meanings, the one that most code and stored fields used kept it.

| Word | Keeps | The others became |
|---|---|---|
| Look | A rescan that may take several nights | Review, for the rolling rescan; entry, for a hint; status or probe, for one call |
| Turn | A helping of large files | Rota; slot, for a source's time; permit, for a lock |
| Restless | A directory that the passes never find still | Disturbed, for a look; written in view, for a file |
| Settled | A time that would show a change | Arbitrated and contested, for names |
| Kept | Put back, though no listing showed it | Unseen |
| Blind | A place that a run cannot see into | A run that has lost its log |
| Heir, stand-in, sweep | Those of `keep/` and `relist/` | Sharer; substitute and placeholder; sift |

What users and scripts see is as it was: `look PATH` in a list, `oldest_look`, the phase `settling`, and the ledger's `first-turns`.
The rename was a script, which also served as a merge driver for work that was under way.

## No longer writing for older releases

These commits change stored bytes, so they stand apart. Release 0.4.0 promised that 0.3.0 could go on from its snapshots. For that it froze
`BackupResume` and put eight fields into `RunFacts`, stored "unproved" under another reason, XORed a state into a file's version, and
left out a token. The feature `handover` ends the promise. The programs of 0.4.0 and 0.3.0 both refused to back up to a repository that had
it. That of 0.4.0 also refused to forget and prune, and still listed, checked and restored it.

| Option | Why not, or why |
|---|---|
| A feature that is needed to read | A site could not restore with the program that it has on other machines |
| Append to `BackupResume` and `Unfinished` | They are stored by position. Release 0.4.0 decodes both when it only reads, and would call a further field damage. |
| **A tagged record beside `resume`, and two flags of the object's record** | Release 0.4.0 skips the first, and for the second says that it needs a newer Sheaf |

So 0.4.0 cannot read the note of an unproved directory, or the record of a file that was left before its second reading. All readers of the
old forms stay.

**The feature is needed for reading too.** At first it stopped only writers, so that 0.4.0 could still list and restore. But 0.4.0 then asked for a newer
Sheaf in the middle of some snapshots, and by its code takes a history with [costs](costs-by-stage.md) for damage. One refusal at the start is the truer answer.
