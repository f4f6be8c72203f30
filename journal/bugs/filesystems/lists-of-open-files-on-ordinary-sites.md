# Lustre's list of open files failed on ordinary sites, and passed where it lacked a client

**Found by** a tester who read Lustre's source, and played `lctl` 2.15 and 2.18 by it.

| How it showed | Cause |
|---|---|
| After one client had unmounted, each night checked every file | The server keeps its directory, reading there fails with ENODEV, and the shipped command threw away any answer with an exit code. |
| The same where no file was open | Sheaf expected its own root in the list, which no server knows of. |
| Two `complete` nights lacked a write to an open file | A client with a new address has no directory, and any one client's line counted as the target's whole answer. |

**Fix.** The command also asks for `num_exports`, before and after. A target has answered if it names as many clients as the smaller count, and then an empty list is an answer. That count leaves out the target's own export (`__class_new_export`). The shipped command passes over ENODEV, and over no other error, whatever the exit code. A site's command that prints no counts is judged as before.

**Costs.** If one client leaves and another comes within the command's moment, that night checks every file. If one comes just then, it can hide one with a new address for a night. No real Lustre was run.

**Tests:** `LustreOpenFiles.*`, and `test_the_shipped_command_tells_a_client_that_has_left_from_a_hidden_one`.

## The lister of CephFS missed a file that stayed open

**Found by** nights on a real CephFS beside a job that rewrote a record twice a second through one handle. They were `complete` with the bytes from before the job.

**Cause.** Its client tells the server nothing meanwhile, so `rctime` stood still for all 200 s that it was watched, and the lister did not descend. To make a snapshot flushes it.

| Option | Why not, or why |
|---|---|
| Ask who holds what open | Only an administrator of the cluster can. |
| Make and remove a snapshot in the lister | It writes to the source, and whoever may do so can back that snapshot up. |
| Ask every file's status in the lister, or print `below .` | That costs a rescan, but proves less, and keeps no place over short nights. |
| **A live tree's list starts nowhere** | Sheaf rescans, and keeps the token, so the next snapshot's list is followed. The lister says why. |

**Cost.** A live tree is rescanned each night: 109,734 requests for 86,177 files, where a snapshot's list took 348. Such a night also finds what earlier lists have missed.

**Tests:** `test_the_list_of_a_live_tree_names_a_file_that_was_written`, and on a real CephFS `test_a_live_tree_is_rescanned_and_the_next_snapshot_follows_its_list`.
