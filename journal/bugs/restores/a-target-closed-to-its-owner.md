# A user's restore exited with 1 if TARGET itself was closed to her

**Found by** a trial of restores, as a lead. Random trees with modes such as 0, 0300 and 0644, and three random restores of each by a plain user, then gave exit code 1 in 51 of 157 restores. In all of them the closed directory was TARGET.

| How it showed | Cause | Fix |
|---|---|---|
| `--in-order` stopped after its first path, and never went on | Each wave gives TARGET its attributes, and the later waves' areas lie in it. | Until the last wave it stays open to its owner, with the note that a reopened directory has. |
| No restore could use such a TARGET again | The command looked for its record before it reopened anything. | It reopens TARGET first. If that shows a record after all, it exits with 4, and the same command takes that up. |

Afterwards none of 247 restores exited with 1.

**Left as it is.** A dry run changes nothing, and so cannot look into such a TARGET. A kill between the reopening and its note leaves TARGET open to its owner. The next restore closes it if that was its saved mode.

**Test.** `test_a_user_restores_such_a_directory_in_order_and_repairs_it`. All three cases failed before.
