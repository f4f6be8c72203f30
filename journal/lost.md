# One place for what may only have moved

**The problem.** No walk can tell a file that was deleted from one that has moved to where it has not looked. Release 0.4.0 put such things back at their old names, in four ways that had each come with a bug:

| Way | When | Until |
|---|---|---|
| Last places | Any name was pending | None was |
| Kept names | The same, in a rescan of several nights | None was, and a lookup agreed |
| Kept subtrees | The night was unproved | Three nights; one for some files |
| Survivors | A listing had failed, and ids could be opened | None failed |

So the restore of a quiet project brought back what had been deleted the day before. An old name also needs much care. It may be taken, its directories may be gone or have moved into one another, and it can show bytes that were written behind a closed directory. And each later stage had to know that a name in the catalog may be one that the source has not.
Three losses were stated limits, since they fell between the four ways: a move into a closed directory for a plain user, a directory that dodges the walk of a cut night, and a file whose name a new one takes.

**The rule.** What loses its last name is dropped. One stage of the seal then copies the dropped files to `~lost`, unless the night has seen the whole tree. [The manual](../docs/projects.md#what-may-only-have-moved-lost) says when they leave.

**Where it lies.** Only the last was built.

| Option | For | Against |
|---|---|---|
| A directory in the catalog | A lost tree is one row | The walk takes its objects for known and current, so all below it needs marks. Arbitration, the sums and every reader must pass over it, and one that forgets shows it. A loose file has lost the directories that guarded it. |
| Keep the earlier snapshot | No new code | It holds every old version too, and a restore of the newest lacks the file |
| Two tables of its own, laid over the catalog on request (chosen) | No stage but one writes it, and no reader meets it by chance. The contents serve as those of any detached record. | A lost tree is copied row by row, and walked again when it is found |

Each night has its own directory in it, which is a part of the snapshot before. So no two names collide, no cycle can form, and no byte is newer than the rights that guard it.
The tables are written anew each night. Deletions would save that work, but a deletion in these tables would hide the catalog's own row of a file that has been met again.

**Rounds needed no counter,** until they [proved to be no proof](bugs/upkeep/last-copies-expired-by-a-count.md) and went. A round has ended when the oldest time among the projects' rows has passed a mark. So the rule holds for any order of turns.

**What it costs.**

- A tree that is lost in a night from the log is listed again when it is found, though none of it is read. Before, it kept its rows.
- The chunks of a large file that is half read are given up if it is lost.
- A plain user cannot ask by id. So on a site with a directory that never lists, every deleted file stays for 30 days and two rounds, and each night writes those rows again.
- In time (`bench/projects.py lost`, twice, with two walkers on a crowded machine): a night that puts 100,000 files there spends 0.8 to 2 s on that and writes 4.4 MB. One that carries them on spends 6.3 s of 14 to 17, and writes 8.8 MB. Both together took 2.9 s of CPU, mostly for single lookups, which a join would save.
- Empty directories are not kept.
- `check` reads its segments and contents, but audits only the catalog's shape. The tests' oracle audits both.

**A wrong guess.** With nothing dropped for good, every cut night seemed to supersede the one before. But `mv` across a quota copies and deletes: the old id is dead, and the new file is pending. An old test caught that. A night supersedes only if it has given up no copy but those whose end the log shows.

**A review found a loss.** When the store has lost an object, the seal searches the catalog for the files that needed it. It did not search `~lost`. A file that was met again took over the missing contents, and its night was `complete`. Such a night now looks for each pack of `~lost` too, and gives up the files that lack one.

**The oracles.** `LostOracle` follows all snapshots of a season. A file that was saved and stayed in the tree has a copy, what is in `~lost` is exactly what an earlier snapshot had, and it leaves neither before two rounds nor after. It has none of the excuses that its predecessor needed for the three limits, and the tests that were expected to fail for those now pass.
Two oracles had to learn that a last copy can come from `~lost`: that of `./dev mounts` for a file that is met and vanishes again, and the simfs judge for one that is met behind a guard, whose copy stays in `~lost` under a stand-in.
