# A restore in order could be done only once

What this says of overwriting has been replaced by [two rules](../../overwrite-covers-originals.md).

**Found by** a tester of restores.

**How it showed.** `restore --in-order` had ended. Files were lost again, and the same command said `complete`, exited 0 and restored nothing, as long as
each listed path still had one file. It did the same when `latest` had moved on.

**The cause.** Receipts outlived their restore. Nothing told a command that resumes from one that asks again.

**The fix.** The command that tells of the end stores the last receipt once more, with `ends_series`. After that the same command begins a new series.
`join` does not store it: whoever lost the driving command repeats it to resume, and must not undo what users have deleted since. A whole series of 0.3.0 counts as ended.

| Option | Verdict |
|---|---|
| Compare, change nothing, and exit 3 | True, but it refuses work that can be done, and a dry run of a billion files is one process. |
| A new restore, as typed | After exit 3 for one damaged file, an administrator mends the store and repeats the command. With `--overwrite` that undoes a week of the users' work, which 0.3.0 promised never to touch. |
| **A new restore, which from the same snapshot replaces nothing** | An edit and damage look alike, so the doubt stops the overwrite. It says so at the start, and exits 3. |

Three ways to let `--overwrite` act after all were weighed later:

| Replace | Why not |
|---|---|
| If the last restore had ended `complete` | Whoever missed its last line, or a script that runs again, would undo the users' work |
| What has not changed since it was handed over, by its ctime | That is only rot. Whatever a second incident has written looks like an edit, and two clocks would decide over users' files. |
| On a further option | Another list, or no `--in-order`, already says that, and the command tells so |

The first of them was then built and dropped. A command that had printed `complete` marked its last receipt, and the next one did as it was told. That passed its tests. But with 0.3.0 a repeat
was harmless, so a chain of batch jobs may run the command once more after its end. It would then destroy work that no snapshot has, in paths that users were told to work in. As it is, the worst outcome is exit 3, with the way on named.

The first fix let that one command exit 0 without a look, and a tester used it at the next incident. It now compares the target, as a dry run does, up to the first
difference (`test_a_restore_that_join_has_ended_is_complete_only_while_the_target_is`).

**Tests.** `test_a_restore_that_has_ended_is_done_anew_by_the_same_command`, `test_a_repeated_restore_replaces_no_work_of_its_users_but_another_snapshot_does`
and `test_a_receipt_does_not_vouch_for_a_path_that_is_gone`.
