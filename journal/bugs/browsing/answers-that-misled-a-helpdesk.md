# Answers that misled a helpdesk

**Found by** testers who followed the manual as an administrator, and who rebuilt other programs' public mishaps.

| How it showed | Cause | Fix |
|---|---|---|
| `explain` and `versions` said that no snapshot had a trial which a class kept for ten years. | They searched one source, and spoke for all. | They look into its extracts first, and name the `--source`. |
| In America, the day that `versions` showed restored the next night's ruined file. | It printed UTC, and dates are read in local time. | Text for people has local time. JSON keeps UTC. |
| `/home/ann` "is backed up", though only `/lustre/home/ann` was. | A path outside all sources counts from the snapshot's root. | Not if this machine has it, unless `--source` is given. Otherwise the answer names the whole path. |
| `explain results/` called a link to other storage backed up. | The slash was dropped, and files and links had one sentence. | The slash means a directory, and a link shows where it leads. |
| `diff` missed a new `security.NTACL`. | Two snapshots got the allowances of a restored copy. | They are compared both ways round. |
| `find --deleted DIR --name '*.tex'` missed the files of a directory that went to the trash first. | Its old name stood for all that was in it, and the condition then hid that one line. | The old name stands for them only if it is printed, and the latest snapshot still has the directory. |
| `restore OLD --project bob` found no such project in a snapshot of 0.4.0. | Those have no rows. | The directory of that name is used. |

**Cost.** An answer of "no snapshot" now reads every snapshot's entry, to find the extracts.

**Tests.** `tests/system/browse/test_true_answers.py`. They were first written over an older file of tests, which a second reader noticed.
