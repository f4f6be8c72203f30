# Directories that moved unseen were missing or doubled

**Found by** a tester of mounts without a log, and by an earlier scene on simfs that failed again.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A `complete` snapshot of a view lacked a directory that was renamed between the list and the view. | The list's age was compared only with a view that Sheaf had made. A hint dropped the old name, and nothing sought the new one. | It is compared with any view of known age. If a list leaves a saved directory without a name, the view is surveyed like a live tree. | One status for each directory, on nights after a directory was deleted |
| A project was proved with none of its files, in a long rescan that followed a list. | The changed name disturbed the look, but no project. | Each such name marks its own project. | A scan of the names that changed |
| By path, a long rescan was `complete` after two directories had changed places, between two nights or during one. | Each directory was asked only at its own listing, and nothing showed that the paths below it still led to the same ones afterwards. | Each directory is asked again after all that was read below it, from the deepest up. A carried table holds those that are left, and nothing is proved before it is empty. | A status for each directory that has subdirectories. On sshfs, one for each directory, and 21 s for each level. |
| An unproved long rescan lacked a name that was being saved over, and listed only the root. | Only passes listed a directory that changed under its listing, and a long rescan has none. | The listing itself does so, if the stamp is recent or not the recorded one. Allowing for any lag of the clock named still directories on sshfs. | |
| A directory that had moved during a long rescan with a log was `hidden`, and its project "unreadable". | Whatever got its name too late to be read was called so. | In a long rescan it is pending. | |
| A cut night had 12 of 40 renamed projects, and the others only in `~lost`. | New names beyond a directory's first 64 wait, and the old names did not. | A name that a saved object has moved to never waits, and such names get tasks of their own. | A lookup in the table of arrivals for each move |

**Rejected.** Giving moves a second allowance of 64 only moves the limit. Letting no moved name wait lets `rsync` through, which renames each file of a drop. With moves and new files in the same tasks, only 32 of the 40 projects were in place. Taking the proof from all projects after a list would leave a site with lists no proved project in any long rescan.

**A first fix by path was too weak.** It asked the way before the listings below it, and so missed what changed places later in that night. Asking after each listing would cost a call for each level of each directory, and through sshfs's cache it would show nothing. Asking only when the whole rescan ends would let any day's change spoil it, so each night asks in its closing time. With the table, one seed never became `complete`: the nights that stayed open to ask gave the projects further turns, which filled it again. And a still tree on sshfs ended `partial`, since the second asking judged the server's clock anew, by fewer stamps.

**Tests.** `UnlistedMoves`, `LookWays`, and `ShortNightNames.SavedDirectoriesThatHaveMovedAmongManyNewFilesDoNotWaitWithThem`.
