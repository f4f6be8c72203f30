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

**Open.** On a live CephFS, `rctime` stands still while a client keeps writing through one handle, so the lister does not descend to that file. A view flushes it. No client can ask who holds what open. `test_the_list_of_a_live_tree_names_a_file_that_was_written` is expected to fail.
