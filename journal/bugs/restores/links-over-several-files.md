# Links of an unread file that had replaced several saved ones

**Found by** a tester of sources.

**How it showed.** Two saved files were replaced by links of one new file, which could not be read. Neither name had a copy.

**Cause.** All names of one object show [one last copy](../../last-copies.md), and none may show another path's, so none was given.

**Fix.** The names are grouped by the file that had them. The unread file keeps one group, and each other goes to a stand-in with its own copy. A later night looks those names
up again, and splits them again if the file is still unread. What is pending is then the name, since no night could look for a stand-in.

**What went wrong on the way.**

- Links that nights had met one by one had equal copies under several ids. Splitting those made short nights look them up for ever. Equal copies are not split.
- A night from the log joined the names again, and left no new note by which the seal would have found the file.
- Seed 820316 of the trial of mounts showed an older fault: a link under a *new* name showed the replaced file's bytes. New names are a group with no copy now.
- A tester removed the link whose copy the file had, and the other link showed that copy. That tester also saw a split link taken for a move.

**Cost.** One more lookup a night for each such name.

**Tests.** `LastCopy.*`, `test_an_unreadable_file_whose_links_replace_two_files`.
