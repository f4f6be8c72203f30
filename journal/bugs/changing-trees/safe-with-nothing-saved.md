# Projects were safe with nothing saved

**Found by** four testers who used the morning check as an administrator would.

**Cause.** A row's grade said only that the night had left nothing pending and met no error. Each command then judged for itself what a selection lacks.

| How it showed | Now |
|---|---|
| A project on a mount of its own was `proved`, and restored empty with exit 0. | It is `unsaved`. So is the rest, if such a mount lies above where projects would be. A `restore` or `dump` that names the mount exits with 3. |
| A marker in the root emptied the backup. | It does not count there. |
| A source that was never mounted was safe, and passed its drill. | The rest is `unsaved`, and a drill that has read nothing fails. |
| A project whose files were all in `~lost` was `saved`. | It is `in part`. It is found there by its id too. |
| A file that was busy every night was never saved, in a `proved` project. | Its note counts the nights, and from the third the project is `in part`. |
| `restore` and `dump` exited with 0 for a directory that lacked a subvolume. | `isGap` serves `dump` and `explain`, and the restore remarks on it. |
| A proved project exited with 3 if chosen by its path. | `isProvedAt` judges each path of any selection. |
| `dump` did not mention `~lost`. | It warns or refuses as a restore does. |
| `skipped` kept "an earlier version" of directories that were never saved. | It keeps none. |

Most of these are derived when a row is read, in `browse/projects.cpp`, and the backup's summary reads its rows the same way. Storing them was rejected: older snapshots would go on lying, `~lost` is written after the rows, and the order of turns goes by the stored times.

**Not an error.** A mount deeper in a project that has files of its own stays a harmless skip. Otherwise no night of a machine with containers would be `complete`.

**Costs.** A lookup for each empty project, and one for each skipped file. If an empty project is unproved, readers scan the directories of `~lost`.

**Wrong guesses.** A second tester showed that the first fix asked only whether the top was a mount, and counted skips only by id, which a file that is made anew each day escapes. Judging every path of a restore made a proved project unproved with `--with-lost`, since that adds paths in no project.

**One reading of the notes.** `restore` and `dump` still had one each, so `browse/gaps.h` now has the only one. Where they differed, the stricter holds: a name that kept an earlier copy, and a file with an error's note, are `old`.
A seeded test then found that `explain` called a proved project `old` after a cut night, while its restore exited with 0. And `projects` now lists `(the rest)` when files of no project come into `~lost`.

**Tests.** `test_answers_agree.py`, `test_unsaved_projects.py`, `test_projects.py` and `LackingProjects`.
