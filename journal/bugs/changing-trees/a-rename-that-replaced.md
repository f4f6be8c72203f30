# On Lustre a resumed restore replaced live files

**Found by** a tester of the operator's tools, on a mock of Lustre.

**How it showed.** A user wrote a file into a half-restored directory. The same command, without `--overwrite`, renamed the saved file over it and said `complete`.

**The cause.** In a directory that the restore had made, only the restore was thought to take names, so Lustre got a plain rename, which is cheaper there than a link
and an unlink. But the directory stays "new" in the checkpoints for ever, and its owner can write to it all along.

**The fix.** No move replaces anything that was not judged.

**Cost.** About two more requests to a metadata server for each file, by the table in [restore-on-lustre.md](../../restore-on-lustre.md). That was not measured again.

**Test.** `test_a_resumed_restore_to_lustre_keeps_what_was_written_meanwhile`.
