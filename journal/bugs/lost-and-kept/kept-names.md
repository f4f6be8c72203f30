# A name that is kept unseen beat one that was seen

**Found by** a tester of mounts, and one of short nights, on the real programs.

**How it showed.** `mv data/project old/`, then a new disk on `data`. As root, every later night failed its audit. As a plain user the project
stayed at its old place, under `complete`. A moved file came back as two hard links. A directory that had left the source went on being read,
with what was written there later. New exclude patterns did not reach below a mount. A rescan that was cut short did the first three too.

**Cause.** Where a run cannot look, it keeps the last snapshot's names. Three places then chose among an object's names, each in its own way,
and for directories by depth alone. And since the catch-up takes all that the catalog has for current, a rescan read what it kept by id,
wherever that now was.

**Fix.**

- `NameJudge` ranks names for the seal and for the passes. A name of the last snapshot costs more than any depth if the run has met the
  directory elsewhere. Shortest ways under positive costs form a tree, so no choice makes a cycle. A file drops unseen names until it has
  no more than links.
- What is kept is only gone through in the catalog, to apply the rules, and to mark its directories. The marks go into the snapshot.
  The catch-up passes over records about kept objects, and reads them once they turn up at a place that it sees.
- A pass likewise reads a kept file that it meets under a new name. Before, it did so only if the size or the mtime differed.

**What I dropped.** Counting every name below a mount as a cost: a move *within* the covered part then keeps the old name. Asking
`parentOf` before reading by id: a file has no parent to ask for. A rescan on every night that has such a directory: one locked home
would end a site's nights from the log.

At first a skipped file's old count of links was believed, and a tester saw a cut rescan take a new hard link for a move. Only tonight's count decides now; without one, both names stay.

**Cost.** What lies behind a mount or an error no longer follows the log; it stays as it was. A rescan writes one scratch row for each directory.
A rescan of `simfs://` goes by id, and still reads what lies below a directory that fails to list; there are no mounts there.

**Tests.** `Unseen.*` in `backup_test`. Six fail on 0.3.0. `WhatIsKeptIsReadOnceItTurnsUp` guards what the reading by id was for.
