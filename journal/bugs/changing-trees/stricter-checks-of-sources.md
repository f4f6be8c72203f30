# Checks of the catch-up and of simfs that had been eased, or were blind

**Found** in the project's own records, and by a tester of large shapes.

| What it was | Now |
|---|---|
| `simfs judge` excused any loss below a directory that was listed as failed or pending | It demands a copy of all that the snapshot before had, and that has not moved since (`judge/last_copies.cpp`; `test_an_error_does_not_excuse_the_loss_of_a_last_copy`) |
| Without a log it owed nothing below a directory that had moved | A `complete` snapshot owes all that lived throughout |
| It failed on a chain of 1,000 directories, since it read its sample by whole paths | It goes name by name (`test_a_chain_that_is_longer_than_a_path_is_judged`) |
| The Lustre seeds always added a record after a lost one | Not before their last night. 2 of 1,000 then fail without [the fix](../../what-lustre-logs.md#a-record-that-is-lost-at-the-very-end). |
| No seed held a file open before the log was opened, or across a gap | The seeds with hazards do. Their log tells of open files, as simfs's does; without that 2 of 2,000 fail. |

**An excuse that stays.** With fanotify a file may be missing if its former name is listed. Without that excuse 1 of 5,000 seeds fails, number 288. There the file has two links at the cut: one in the tree, and one in a directory that comes into the
tree only later. The first is then replaced, and the kernel's merging hides whose name that was. So among the snapshot's directories it is a file that was replaced during the run, and it is listed as such. Opening it by its id would show that it lives,
but not where, and so would every file that was moved out of the tree. The next night has it.
The excuse took any touched file that had ever had a listed name. It now takes only one that a rename replaced under that very name, and none of whose links stayed in the tree throughout.

**Lustre seed 3018227** failed since the oracle took a night for quiet in which a cache tag was closed after writing. The log then cannot tell when the file became a tag, so the directory is rightly kept for one more night.
The oracle now counts that close as a change.

**The test of a power cut** gave a data server 3 s of latency and killed the run at its first saved file. That file was the slow one itself, so the kill raced the catch-up. Now the slow server takes days, and a new file beside the renamed one is the sign.

**`test_odd_sources.py`** was read against that of release 0.3.0. Its changes ask for exact exit codes and remarks, or follow the rule that an unknown filesystem's file is young for a day. One check of 0.3.0 was loose, and is exact now: a locked directory is all that is listed.

**Not reproduced.** Earlier branches met `torn` tiny files in `test_a_rescan_under_churn`. 16 runs of it, 48 judged rescans, at a load of about 100 on 32 cores, found none.

**Not done.** The judge still lets each attribute be of another instant, and takes an error other than EIO if something above moved lately. The fanotify seeds still use a model of the log, and not the real translator.
