# Nights from a list lost changes

**Found by** testers of administration, of field use and of contents, and by a reviewer, on the real programs.

| How it showed | Cause | Fix |
|---|---|---|
| With `--make-view` and the btrfs example, every night was `complete` and saved nothing | The command got the live path, and the example took "same subvolume" for "same snapshot" | It gets the view. The example refuses what is not read-only, and its token has the generation. |
| A write between the view and the list stayed stale | The list named it a night too early | A list for a view goes into the snapshot, and is followed again the next night. After a first token, which covers no time, the next night is a rescan. |
| A change under an excluded hard link | The hint was dropped unseen | The path is looked up all the same, and a file that the catalog has is read. |
| A file saved over, with by-path ids or its old inode number | `look DIR` skipped entries that a listing showed "the same", as a pass may | Only a whole id says so. |
| A file that was owed a look lost its first link | One place was carried | All are. |
| `look d/e/f` after `rm -r d/e` | An absent directory dropped the hint | It becomes the hint. |
| One error on the way dropped a hint | It became `look` at the directory | It becomes `below`, as do the notes of such errors. |
| A directory renamed after the list was made was missing for a night | The old name was seen to be gone, and nothing named the new | It keeps its last place for one night, listed, if any directory that the list led to has changed since. |

**What I dropped.** Taking `from` = `end` for a flaw: an honest list of a quiet day looks the same. Running the command before and after the view:
a policy scan takes hours. Starting over as a rescan when something vanishes late: on a busy tree that is every night.

My first version kept every vanished directory on such a night if ids cannot be opened, and a tester saw `rm -r old` come back because of one late entry elsewhere. It now takes
a parent that has changed since the list, and a list that does not name the directory.

**Cost.** A night on a view looks at two nights' hints. `look DIR` costs a status for each entry.
[A proof](lists-on-a-live-tree.md) has since replaced the keeping for one night, which missed single files in a plain user's run.

**Tests.** `ChangeList.*` in `backup_test`, and `test_the_btrfs_example_lists_a_view_and_refuses_a_live_subvolume`.
