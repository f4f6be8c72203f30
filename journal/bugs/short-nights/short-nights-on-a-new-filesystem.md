# A short night on a new filesystem lacked what was saved

**Found by** a tester of short nights.

**How it showed.** After `--accept-new-filesystem`, a night with a deadline published its pending directories empty: 14 of 1,000 saved files were in the snapshot.

**Cause.** A pending directory keeps its entries by its id, and all ids were new.

**Fix.** It [inherits the entries of its path](../lost-and-kept/last-entries.md). Dropping the test for "pending" there serves only the first night. Later ones must know that
such an entry tells nothing of the object that has the name, so a stand-in's id now has a mark (`stand_ins.h`).

| Where a stand-in passed for a saved object | What followed | Now |
|---|---|---|
| A listing of what is owed | Its name was not new, so it would not have been read | The name counts as unheld |
| Last places, and kept subtrees | The old tree stayed as `name~id` | A directory goes on to the heir of its parent, or is dropped |
| The passes | It won the name from the real directory (seed 262) | It keeps no claim |
| Crossed mounts | Its id looks like one of a mount that has gone | It is not given to the source |

Handing a directory on matters at scale: otherwise each night would end by copying all that it had not come to.

**What went wrong on the way.** Stand-ins were seeded by the base's stamp, which is the same for every night without a base. A tester moved a source twice, and
paths got other files' bytes. The seed is the snapshot's number now.

**Cost.** The first night's closing copies the catalog of all that is pending, at a few lookups an entry. That is not timed.

A first night that started over after a gap in the log forgot the former snapshot, and with it all last copies. It keeps those tables now.

At first no directory inherited [after a failed audit](../lost-and-kept/no-last-copies-after-a-failed-seal.md).

**Tests.** `NewFilesystem.*`, `test_short_nights_on_a_new_filesystem_keep_what_was_saved`.
