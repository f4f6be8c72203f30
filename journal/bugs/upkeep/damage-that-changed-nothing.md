# Damage that was known changed nothing

**Found by** a tester of short nights, and one of the morning check.

| How it showed | Cause | Fix |
|---|---|---|
| A damaged file that took two nights was stored again for ever. | Any chunk of another run kept the file reported, also last night's sound ones. | The report ends once a run that knew of it has finished the file. |
| In a cold repository it was never stored at all. | Last night's chunks counted as damaged, and those on tape are not read back. | The carried report says when the unfinished chunks are younger than itself. A new report overrules that. |
| A backup that was open while `check` found damage was `complete` over it. | Reports were read only at the opening. | The seal reads them again, and lists those files as errors. They keep their copies, of which a part may be sound. |
| The morning check called a destroyed project safe. | It never read the reports. | `projects`, `status`, the report and the metrics count each reported file as an error of its project. |
| `explain` called a destroyed directory backed up, and `last-proved` chose it. | Only a single file was held against the record. | Both read the pieces below the directory that lie in suspect packs. |
| A plain `check` passed after `mount`, `diff` or the `dump` of a directory had met rot. | Each command had to note damage itself. | `readPiece` notes it, for all of them. |

**Cost.** One more listing of the reports in each backup. While there are suspect packs, `last-proved` lists the project once more, and `explain` lists the directory unless a whole report names the files. A reader writes one small object for each damaged pack, up to 1,000, and keeps only the last.

**Not chosen.** Going by the reports alone. They cover only the newest snapshot, and beyond 10,000 files they count against every project, so `last-proved` would have given old data for sound ones.

**Tests.** `ReportedDamage`, `test_unsaved_projects.py` and `test_known_damage.py`.
