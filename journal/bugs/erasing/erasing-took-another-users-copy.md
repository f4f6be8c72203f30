# `erase --owner --everywhere` took another user's copy, and her later work

**Found by** a tester of the operator's tools.

**How it showed.** A user saved her own copy over a leaver's file, and later rewrote and renamed it. Erasing the leaver removed all her versions, with exit code 0.

**Cause.** A backup lets a new file take over the stored contents of the one that had its path, if the bytes are the same. The erasure took shared contents for the same file, and its next round followed her id through every snapshot.

**Fix.** Contents are compared once, after all ids have been followed, and choose only the versions that have them. A version counts only with the id or the owner of the chosen one.
The mtime was considered as a sign too, and dropped, since `cp -p` keeps it.

**Cost.** A file that left the path, got a new id with a new filesystem, and was then rewritten keeps those later versions.

**Tests.** `test_a_copy_that_another_user_has_saved_over_a_file_is_hers` and `test_shared_contents_take_only_the_versions_that_have_them`.
