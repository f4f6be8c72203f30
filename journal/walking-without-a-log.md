# Listing again, and what a name seen twice leaves behind

**The problem.** Without a change log, a directory that is renamed from a part not yet walked into one already walked is
never seen. Passes over the changed directories must find it, and must end while the churn goes on.

**Passes only add.** Making each pass a true rescan was the first idea. It loses data: a pass that sees a directory's old
name gone, and not yet its new one, would drop a subtree that the walk had saved.

What the tests found, in order. They are seeded churn in one process, and simfs with 2,000 changes a second on 20,000 files.

| Symptom | Cause | Change |
|---|---|---|
| Every run under churn was `partial` | Any unknown object older than the walk's end asked for two more passes. Servers' clocks are 2 s apart and a pass took under one, so new files looked old. A deleted temporary file also counted as having slipped away. | Age is taken from the walk's start. Only what is ten minutes older can cost the verdict; anything older costs passes. What cannot be opened by id is simply gone. |
| One moved file lost in some runs | A pass went down the live tree, so a rename could hide a directory that was already catalogued. | Where the source opens by id, a pass takes its directories from the catalog. |
| The same, still | simfs has whole-second times. A change in the second of a directory's capture left its ctime equal. | A recent whole-second ctime proves nothing, and the directory is listed again. |
| Seed 2453: directories that the root did not reach, which the audit passed | Two directories, listed at different times, held each other, and their one way in was removed. | A directory that loses a name is followed up to the root. |
| Seeds 1754 and 2243: the audit refused a good run | One stage listed a name twice and found two objects. One name row won, and both backlinks stayed. Then the directory was dropped and found again. | A rescan checks its new backlinks before it drops anything. |
| A file in the snapshot twice, on CephFS | Skipped files were exempt from the rule of one name, since their link count may be stale. | Without a log they are not. |

After these, 30,000 seeds of four nights each passed without a log, and 30,000 with one.

**Repairs must not blunt the audit.** Erasing every backlink that has no name row would have made a lost name vanish
quietly. Only one whose name belongs to another object, or whose directory is gone, is erased.

**Names and backlinks are compared by sums of hashes.** The two tables are sorted differently, and a join would cost a
random read for each entry. An incremental audit subtracts the base's rows for the keys that it changed, which also keeps
the counts exact. That finds a run's changes by their stamps, and so failed at first whenever a merge had dropped the run's
own deletions. Merges now keep them.
