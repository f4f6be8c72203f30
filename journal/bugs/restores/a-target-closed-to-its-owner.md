# A user's restore exited with 1 if TARGET itself was closed to her

**Found by** a trial of restores, as a lead. Random trees with modes such as 0, 0300 and 0644, and three random restores of each by a plain user, then gave exit code 1 in 51 of 157 restores. In all of them the closed directory was TARGET.

| How it showed | Cause | Fix |
|---|---|---|
| `--in-order` stopped after its first path, and never went on | Each wave gives TARGET its attributes, and the later waves' areas lie in it. | Until the last wave it stays open to its owner, with the note that a reopened directory has. |
| No restore could use such a TARGET again | The command looked for its record before it reopened anything. | It reopens TARGET first. If that shows a record after all, it exits with 4, and the same command takes that up. |

Afterwards none of 247 restores exited with 1.

**Left as it is.** A dry run changes nothing, and so cannot look into such a TARGET. A kill between the reopening and its note leaves TARGET open to its owner. The next restore closes it if that was its saved mode.

**Test.** `test_a_user_restores_such_a_directory_in_order_and_repairs_it`. All three cases failed before.

## What a trial of that fix found

| How it showed | Cause | Fix |
|---|---|---|
| After a full disk, a TARGET of mode 0311 stayed at 1711, and the resumed restore exited with 0. | Until its note was made, only one try of the preparation knew the old mode. | All tries know it. If they fail before the note, TARGET gets it back. The exit with 4 above leaves the note too. |
| Into a TARGET of mode 0 or 0600 all was restored, and then called `failed`. So it was in such a directory below it. | Only a closed *saved* mode made a directory wait for the inspection. | So does a mode to give back that does not let its owner search it. |

The first trial had counted only exit code 1. The tests are `test_a_full_disk_leaves_a_closed_target_its_mode` and `test_the_names_in_a_directory_that_stays_closed_are_checked_first`. All six cases failed before. **The cost** is that such a directory now stays open during the inspection, and so is longer within reach of the second bug below.

**Open,** each with a test that is expected to fail. No fix has been tried.

- If TARGET gets mode 0 while a run is open, the same command exits with 1 until its owner opens it. The run's work is examined before TARGET is reopened.
- Closed directories are closed after the notes and the record have gone. A kill in between, with a lost scratch, leaves one at 1700 and `kept`. Random kills of `--in-order` showed it in 4 of 45 restores, and as often before these fixes.

By reading, an inspection that a new lead repeats after the closing still calls the names `failed` in a directory that only the target has closed.
