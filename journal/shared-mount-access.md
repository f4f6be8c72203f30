# A shared mount gave back access that had been taken away

**Found by** a tester of restores, in five ways.

| The user could still read | Cause |
|---|---|
| A file that was closed and saved by an editor, once it or its directory was renamed | Its successor was sought only in the newest snapshot, by the old path |
| A file with two names, moved into a closed directory | Only its first parent was compared |
| A file that was closed while it was too busy to be read | The kept version keeps its old permissions, and was trusted |
| Anything in a directory that they held open and listed | A listing did not look at the guards, and gave the kernel names for every user |
| A closed and deleted file, once the night that showed it closed was forgotten | The guards come from the snapshots that remain |

**Fix**, in `browse/access.cpp`. An object is followed to the last snapshot that has it, then to whatever has its place in the next, and so on to
the newest. Each stop adds its permissions, and the ways to its names if it has lost a parent; one open way is enough, as in a real filesystem. Where
the chain is broken, by a kept version or by forgotten snapshots right after its last sighting, only the owner may read. A listing checks the guards.

**A trap.** "Owner alone" on a directory would lock users out of their own deleted files below a directory of root's. So such a directory may be
passed through but not listed, and each file below has its own guards.

A tester of the fix found two more: a file whose own chain is whole while its directory's is broken, and files below a directory that a closed
mount now covers, whose records are kept without a mark of their own. Both are now for the owner alone.

**What lost.** Keeping the last permissions of everything that is forgotten would need a table that grows for ever. Trusting a namesake across
forgotten snapshots would open a file that was closed, deleted and then replaced by a public one.

**Cost.** In thinned-out snapshots, a file that has since been deleted or saved anew is open to its owner and to root only.

**Tests:** those of a shared mount in `tests/system/browse/test_dump_and_mount.py`.

## Copies, and other names

A tester of the tools found two more. A copy numbers its snapshots anew, so a night that was never copied left no gap: a copied snapshot now keeps
its first number. Copies that 0.3.0 made have none. And only snapshots of the same source name were asked, so one that was made by hand stayed open for
good: now the later snapshots of each source with an overlapping root count too. What those lack closes nothing, since a source that excludes an
inner one would otherwise close all of it. A tester of that fix locked users out with two machines' disks at one path: the other source must now
show the same filesystem, or the same directory by its id.

## What later snapshots cannot show

Testers of the tools and of the fixes found these. Each is now for the owner alone, or heeds the other source.

| The user could still read | Cause |
|---|---|
| What was closed and excluded on one day, or lay outside a narrowed root | It was taken for deleted |
| What was closed in a directory that a short night left pending | Pending notes were exempt |
| What was closed on a night whose entry cannot be read | The index left that snapshot out |
| An old root, after the source was widened to a closed directory | Only the directories above the newest root counted |
| In a copy by 0.3.0, what went on a night that it left out | It has no first numbers. A copied snapshot is known by having no timeline. |
| What a view, a crossed mount or a bind mount showed as closed under another source | Identities differ, or the paths did not overlap |

**Cost.** After a short night, others cannot read what it has not looked at. Two machines whose views have one path close each other's namesakes.

## A rename that only another source has seen

Where ids differ between two sources, as in a crossed mount or a view, only the path connects a file with itself. One that was renamed as well as closed stayed
readable in the other source's snapshots. Now what that source finds gone from its path is for the owner alone, unless its rules leave it out, or the directory
there cannot have held it, as an empty mount point. So is a file whose namesake has another mtime, in a directory that has changed: a new file may have taken the name.
A later snapshot of the file's own source that still has it settles the doubt.

Writing the test showed one more, with equal ids too: a source's root that was moved into a closed directory was sought only at its old path.

**What lost.** Translating the ids. A crossed mount mixes its name into them, a view may lack generations, and some filesystems have none that last.

**Cost.** If two such sources are both kept up, a deleted file is for its owner alone where the other source saw it go first. So is the old version of one that was edited while a name beside it changed.

**Tests:** `tests/system/browse/test_shared_mount.py`.
