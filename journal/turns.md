# Turns, and a pin for each project

**The problem.** Without a log, a rescan had whole nights until it had looked at everything. Then what was owed had as long again, or eight times as long if the rescan had found no change. Three things followed.
New directories and large files waited for the rescan's end, so no project that had one was saved before that. A project that changed by day got the time of the rescan's first night, and no proof, however quiet it was when its turn came. And nobody's edits were saved while the backlog had the nights.

## A cut that can be lifted

The first guess was that half a night needs a new kind of closing in the engine. It does not. The walk already sets new directories aside in a table. A listing that is about to start after the middle of the night goes into such a table too,
and a later stage takes it out. If the night has closed by then, it fails as any other would, and is handed to the next night by the code that was there. Nothing new is stored.

| Option | Verdict |
|---|---|
| Each project begins a new turn whenever it is the oldest, with no rounds | Not built. The verdict's proof, the snapshot's time and the notes that last through a rescan all rest on each directory being looked at since one beginning. The greatest age is the same, twice the rescan's length, unless one project is most of the rescan. |
| Rounds, in which each project has one turn (chosen) | A round is the rescan that there was, so its proofs stand. |
| Batches of ten minutes | They need a rate, which a night's first batch lacks. A sixteenth of the source's entries needs none, and bounds the barriers. |
| Batches on every night | A rescan that fits its night would pay 16 barriers for nothing. They are used only after one that did not fit. |
| Asking for the time when a listing is spawned | Tried. The root spawns all tops at once, so each was listed one level deep and left open, and lost its own time. It is asked when the listing starts. |

What is owed may now run before the rescan has come to it, at a path that was out of date before the rescan began. That would cost a still tree its proof. So it waits behind the directory above it.

## What was left of the alternation

The eightfold share, the count of changes, and the guess that one more night would do are gone. A round still stays open for what is owed in two cases:

- **The turns took over two thirds of it.** A huge directory cannot be cut, and in one huge project the backlog may only be found at the end. Without this rule, a rescan of 0.95 nights could leave a backlog a twentieth of each. So a round still counts the time of both.
- **A round of several nights left no less pending than the one before.** One season in 3,000 never ended: each half night read one file and left the same 16 pending, where one whole night finished them. The eightfold share had hidden that.

A first backup still goes before any rescan.

## Three remains that could not be deleted

The design would also delete a round's account of its time, the guess that another rescan fits, and the check for followed changes. Each was taken out, and each time a test failed. The commit "Try rounds without an account of their time" has the first two attempts, and the next one takes them back.

| Part | In its place | What failed |
|---|---|---|
| `spent_ms`, `worked_ms` | Nothing: a round ends with its last turn | `Turns.ADropThatEachRescanFindsOnlyAtItsEndGetsItsShare`. The rescan takes 0.95 nights, and the drop gets only the rest of each. |
| | A round ends on a night whose turns end within their half | `SurplusNames.TheRescanHasPassedTheNameThatIsGoneAndEachNightIsCut`, with 20 calls a night. The turns took 9.5 nights, the backlog got half of one, and the rescan began anew with 4 entries pending. |
| | Also, a round of several nights gives the backlog one whole night | The same, with 3 entries pending. |
| `isWorthAnotherLook` | No second run after a `complete` one | `test_the_night_that_ends_a_long_rescan_also_takes_the_days_changes`. The command exited 0 with nearly all of its night left, and the day's new file unsaved. |
| `hasFollowedChanges` | Nothing | 8 of 2,000 seasons of `EqualNights`. With the seeds 180000141 and 180000200 of `LoseNothingGainAndEndComplete`, a `complete` snapshot has a name too many for its time, or lacks one. |
| | Any name written after the walk disturbs the rescan | Seed 61 of `AmongGapsInTheLog`: a still tree was not `complete` after 101 nights. |

**Why halves are not enough.** In the model, a night can take up what is owed at any time. Here a new rescan must first come to it, since its old path may be out of date. So a backlog at the far end of a long rescan gets no second halves, and only something that remembers the rescan's length can make up for that.

**The other two are not part of the alternation,** though they lay beside it. One chooses between an unused night and a `complete` result that a second, cut run would hide. The other is part of the proof.

| Not built | Why |
|---|---|
| Counting halves of nights | It is the same account in another unit. |
| A round stays open while a long project has anything pending | New projects, and files in none, would wait for the whole backlog. |
| Always a second run | A first backup whose rescan takes several nights would mostly report `incomplete` on the night that completes it. |

The rule of the half would have changed little where the rescan is short. These scenes have a drop of three nights' work below a chain of 150 directories.

| A rescan takes, in nights | 0.3 | 0.6 | 0.8 | 0.95 | 1.3 | 1.8 |
|---|---|---|---|---|---|---|
| Nights for the drop, with the account and without | 5, 5 | 8, 6 | 7, 7 | 9, 9 | 11, 12 | 21, 21 |
| The others' greatest age, in nights | 0, 0 | 0, 2 | 2, 2 | 2, 2 | 2, 1 | 4, 2 |

**A wrong guess** measured the half against the deadline. A night that closes early then never counts as late, and seed 75 of `LoseNothingGainAndEndComplete` had two nights that gained nothing. The table is of that version.

## Further turns beside a long one

With one turn for each project in a round, a project that takes a week to rescan made all others a week old.

| Option | Verdict |
|---|---|
| No rounds: the rescan stays open while anything is owed, and each project is taken again once it is done | Not built. A snapshot has the time of its rescan's beginning, so beside a lasting backlog all would have one time, and retention and the alerts go by that. |
| Further turns for as long as the first half of the night lasts | Not built. One that is cut holds the round open, and beside a backlog the long turn would get no time at all. |
| Further turns by a budget of entries (chosen) | A night that is cut hands on how many entries its turns got through. A larger project is *long*, and goes last. While the round waits for one, or for what is owed by the first rule above, half of that number goes to the projects that were saved longest ago. If they overrun, the next budget is smaller. |

Such a project is simply put among those that the round has yet to come to. A directory that has changed since its first turn then costs the whole its proof. So a round that is still undisturbed, and may end on its second night, gets that night alone.
At first every undisturbed round did. The drill `bench/projects.py long` then saved none of the small projects' new files on one night in five. Now it saves all ten on each of twelve nights.

**A wrong guess.** To name the project in that table seemed enough. But a night that leaves a directory also marks it as unlisted, and only that keeps the row from advancing if the directory has left its path. Six of 1,500 seasons called a project saved whose name another had taken.
The same seasons found [an older fault with links](bugs/changing-trees/a-count-older-than-the-name.md).

**Links between projects** needed no rule of their own. The model forbids a turn to take another project's name unless the file has one link. A cut night already takes no name that it has not seen gone, in any project. `Turns.OneTakesNoLinkFromAnotherProject` plays the model's counterexample, and passed with no change.

The price is that the long turn takes up to twice as long. What lies in no project, and a project that is new, wait for the next round.

## A project's own time

A directory that fails the rescan's check of stillness is checked against the beginning of tonight too. If it passes that, it marks the whole rescan, but not a project whose turn began tonight. Marks are sums, so they cannot carry a time up the tree. A turn that spans nights is therefore saved as of its own beginning, but proved only against the rescan's.

## What each gained

From the scenes of `Turns`, in memory: 24 projects, of which one has a drop of six files that take a night each.

| A rescan takes | Nights for the drop, before and after | Nights that read none of it | The others' greatest age, in nights |
|---|---|---|---|
| 0.3 nights | 9, 9 | 0, 0 | 0, 0 |
| 0.8 | 12, 11 | 0, 0 | 1, 2 |
| 1.8 | 11, 13 | 4, 1 | 6, 5 |

So the halves alone gain little: equal shares give the same period however they are cut. They spread the work evenly. The age of 2 comes once, on the change from whole nights to halves.
The gain is in a project's own time. Where all 24 change every day and a round takes four nights, 20 are proved as of the night of their turn, where 7 were.

## A pin for each project

The whole tree's pin needs all restless directories to pause at once, so one frantic project spoiled it for all. After the last pass they are now grouped by project, and each group gets the same pin, sweep and check, up to three times. A sweep that fails has named more restless directories, and takes seconds where a pass takes the whole tree's time.

| Wrong guess | What happened |
|---|---|
| The sweep cannot loop | Listings of different times can form a cycle. The whole tree's pin holds some directory of each, and a project's need not. One season in 2,000 hung. |
| Each directory has one pin | One that moves can be adopted by two. Each pin signs what it holds, and a sweep that meets another's mark fails. |
| A project that answers is in the source | Where ids can be opened, it may have left with a directory above it. One season in 28,000 proved a project that was made out there. The sweep now follows its path first. |
| Any task number below 256 is free | The engine's begin at 240. Three new kinds pushed an old one there. |

Where ids go by path, the last pass proves a quiet project once the ways to it are checked afterwards, as for the whole tree. A way that has changed marks all projects below it.
