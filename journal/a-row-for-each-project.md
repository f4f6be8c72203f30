# A row for each project

**The problem.** Release 0.4.0 had one verdict for a whole source. Without a change log, a site where anybody works at night is `partial` every night. A quiet project's restore then exited with 3, and brought back directories that had been deleted the day before.
Nothing said which projects were safe. And a first backup with 10.5 nights of work took 24 nights in one trial and 48 in another, since rescans alternated with the backlog.

## Two grades, since the busiest are never proved

The first idea was a proof for each project. A seeded model of 600 projects, uneven in size and load, showed that at 1,000 changes of names a second 84% are proved on a night, but they hold 31% of the files, and ten projects are not proved once in a year.
So *saved* needs no stillness, and the alert goes by it. *Proved* is the extra. The model also showed that the projects' proofs do not add up: prove A, move `B/d` into A, prove B, and neither has `d`. So the verdict keeps its own proof.

## Finding a note's project

| Option | Why not |
|---|---|
| Label each object with its project | A moved directory would rewrite all below it |
| Follow each changed object's backlinks to the root | A lookup for each level and each change, at random places of the whole catalog |
| A table with one row for each directory: its parent, and the sums below it (chosen) | |

The audit has each changed object before and after, and posts the difference to its directories. A directory that moves takes its old sums along, so it costs two postings: three rows are written, whether it holds ten files or 3,000.
Tonight's notes climb the same way, as marks. The seal compares the root's sums with the snapshot's. If they differ it drops the table, and the next night counts anew, as it does after an upgrade.

A join for each level of the tree would cost about 30 stages. Instead a task owns a range of ids, and climbs in memory for as long as the parent lies in its range. Once few postings are left, one task owns all ids. That task also writes the rows, and shares the stage in which the packs are checked. So a usual night has no new stage.

**Its cost** was measured against a build without the table and the rows (`bench/run.py project_rows --scale 0.2`: 2 million files, a directory store, the mean of three nights from the log, on a busy machine).

| Night | CPU s, without and with | Reads | Writes | MB written |
|---|---|---|---|---|
| 1% of the files change | 5.51, 5.60 | 2,902, 2,986 | 124, 135 | 5.6, 5.8 |
| A directory of 200,000 files is renamed | 1.68, 1.68 | 44, 71 | 27, 31 | 0.05, 0.04 |
| One file changes | 1.59, 1.72 | 33, 85 | 21, 27 | 0.03, 1.07 |

So a night of real work pays under a tenth. A nearly idle one pays some dozens of requests, which is far more than a tenth of its own. [That was cut later](sums-at-any-size.md).

## Grades from the walk that there is

The model gave each project a walk of its own, a *turn*, in batches, with a hidden directory for all that has lost its name. That replaces most of the machinery of short nights. The rows were built first, on the existing walk, and that gave nearly all that users see. [Turns and pins](turns.md) came later.

- A night makes one claim, and marks take it from single projects. Anything pending in a project or above it keeps its old time.
- The passes already come to every directory. One that the last pass has found still gets a row. A directory without one, or that was listed again, marks its project. Evidence of stillness was chosen over evidence of change, so that a pass which is cut, or loses its way, proves nothing.
- In a look of several nights, the check of each directory's time now says which directory failed it.
- The wait for young directories used to end at the first change anywhere, which left quiet projects young. It now drops only the one that changed.
- What is kept at an old name stays there. `restore --project` leaves it out of a proved project.

| Drill, as a plain user (`bench/projects.py`) | Result |
|---|---|
| 600 projects, of which the 20 largest never rest; three nights | Each night 600 saved and 580 proved. The ten that had lost or renamed directories restored exactly, with exit code 0. |
| With simfs's log instead, as root, beside 2,000 changes a second; three nights | All of 286 to 799 projects proved |
| 50,000 projects, on a crowded machine | `sheaf projects` takes 1.0 s, and 4.9 s with `--all --json` |
| A first backup of 10.5 nights under `--max-ops` and `--stop-at` | `complete` on night 12, with 28 of 100 projects safe after the first and 47 after the second. It was night 13 or 14 while the drill took the half second of each start for work. |

**The first backup.** Its look now stays open while the nights find more files. In memory that alone gave 14 nights. The second night still rescanned what the first had saved, because a first walk kept no place; keeping it gave 13, for one more call for each directory in a first run with a deadline.
With the real programs the 13th night then began a needless rescan, since every new file had counted as a change. The rest of the overhead is the finding of each night's place, in nights of five seconds.

## What the oracle found

It knows only the filesystem's history and the rows. Its seasons draw five kinds of source, patterns, excludes, errors, gaps, cuts, lost work, large files, and coarse and late clocks. In the order in which they were found:

| Wrong guess | What happened |
|---|---|
| A snapshot that is proved as a whole proves each project | A project that had left the source was put back by arbitration, and was no part of the instant. Nor was one that had left a directory which the pin had listed in memory. |
| A directory that was restless in any pass costs its project the proof | True, and too strict: a later pass is a proof whatever came before |
| A look that cannot follow a path has met a move | It took an I/O error for one too. That was a fault of 0.4.0. |
| A file that has vanished was touched | Not if it has another link, which only the passes try, and only if the night has time for them |
| A project that a look first comes to on its fifth night is saved as of that night | Only if none of its directories has changed. Otherwise its files may have the names that earlier nights gave them. |
| A directory that is pending is looked at later | Not if its listing had failed and was then cut, since the second note replaced the first. A fault of 0.4.0. |
| What is listed as not found is not there | The note outlived the finding, and a restore would have left a live directory out |
| A project below a directory that has moved is saved, as its paths have changed | True to the letter, and nothing of it had been looked at |
| An error stays listed until what it hid has been looked at | A look's next night listed the directory for a pending file's sake, which ended the note, and did not descend. A fault of 0.4.0, in one season of 7,000. |
| A project that is kept under a name with its id has a note that says so | Not on a look's next night, which then called it proved. The name itself now tells. |

The last of these came at about one in 8,000 seasons. 40,000 new ones then found nothing more.

Of eleven mistakes that were planted in the code, 1,200 seasons caught eight. These three got through: a directory's move that leaves no mark, no marks for what a look has not seen, and a cut rescan with a log that claims the time of the log's cut.
The grades that they give are nearly always true: a proof may be of any instant, and the log makes pending whatever has moved. `LostGrades` has scenes that catch the first and the third. For the second no scene was found in which it changes a row.
