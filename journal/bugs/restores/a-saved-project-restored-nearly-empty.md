# A saved project was restored nearly empty

**What happened.** A project's directories were renamed by day, and the next night was cut after it had listed the top. The old names were gone and the new ones pending, so all files went to `~lost`. `sheaf projects` called the project `saved`, and `restore --project` gave a few empty directories and a warning.
The grade was true to its letter, since it speaks only of paths that have not changed. The oracle knew only that letter.

| Option | Verdict |
|---|---|
| List such a project in the morning check | Done first. The grade and the restore still disagreed. |
| Take the grade from a project that has files in `~lost` | No walk tells a deleted file from a moved one. So a project that never rests, and deletes a file a day, would never be saved. |
| Take it only from one that is also unfinished | A directory that dodges a whole night's walk leaves nothing pending, and the same hole. |
| Restore from the snapshot that gave the project its time | It has that hole too. Retention would have to keep a snapshot for each project, and the edits that a cut night did save would be left out. |
| Restore those files at their old names | That is what [`~lost`](../../lost.md) replaced: the name may be taken, and deleted files return among the live ones. |
| A project that is not `proved` is restored with its part of `~lost` (chosen) | One rule for cut nights, dodged walks and failed listings. It holds for snapshots that exist already. A proved project stays exact. |

That part is found by the id of the project's top as well as by its path, since the project itself may have been renamed.

**The price.** The restore of a busy project also brings what was deleted in it during the last two rounds, though apart from it. `--path` leaves that out.

**A wrong guess** was that this covers every file which stays in its project. In 15 of 500 seasons the snapshot had such a file in another project: under a second link, or in a directory that it had left before that moved over. Nothing in the snapshot ties it to the first project, so the promise names that exception.

**Tests.** `ProjectOracle::checkRestores` follows each file that a project had a copy of and that never left it. Without the rule it objects to 14 of 100 seasons. `test_projects.py` has the scene with the real commands.
