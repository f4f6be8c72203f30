# A witness for open rights

What stayed of this was **replaced** in 0.7.0 by [true rights and one guard](true-rights-and-one-guard.md).

**This rule is not in the product.** It was tried twice, and both times closed entries that the judges found no cause for. [What stayed](#what-stayed) is at the end. The rest describes the rule as it was.

**The problem.** A snapshot's names, rights and contents are read at different moments. Together they can let in somebody whom no moment did. The guard had one test for each such story, about a dozen, and each new story needed another.
Its seeds had one stranger, no `chmod`, and a check that was switched off. With four users, groups, ACLs and changes of rights, 20 to 40% of the seeds without a log leaked.

**The rule.** Whatever has changed or moved keeps its rights only if it has a *witness*: one moment at which it was as it is saved, and at which its true way let in all whom the saved way does. What lies untouched below it shares that moment, so the cost follows the changes.
Where the records leave a moment's way open, every way that it may have been counts. A directory at the far end of a move, if nothing is known of it, lets in only root.

| The moment | It serves for |
|---|---|
| The start of the late records | What was read before, and moved, rewritten or deleted after |
| Its reading, which may be at any time | New bytes among open directories |
| Whenever it had the saved name | What has only moved |
| The last snapshot | The same contents behind the same guards |
| The end, if it is still as saved | What `cp -a` or `rsync` has just made in a new directory |

With a log that is `catchup/witnesses.h`. Without one, and after a rescan by id that was cut, the walk notes what is *fresh*, and `relist/exposure.h` asks the source about those ways.
A later night of a long rescan reads below directories of earlier nights. So it closes one that has narrowed, and keeps the first rights of one that has widened.

**What the rule needed.**
- *A third cut.* With several logs, what follows a late record can lie before the first cut of its own log. If anything lies between the first two cuts, one more is taken, and the history begins at the earliest. That replaced three special cases. Always taking it cost three calls, and a night of twenty never ended.
- *An outdated copy from tonight's walk* has no moment in the history. So the run notes each directory that an object has had before the cuts, and all of them count.
- *A directory that cannot be read* is unknown if the log says that it has changed, or if the night before could not read it either.

## The first form closed too much

It was undone in commit 987ece89, and reverting that brings it back. A tester saw no leak in 250 nights. But it took every question without an answer for a private place, and the judges had been widened to let that pass.
With the judges as they were, 10 of 67 system tests still failed after the first fixes below. Each closing was then logged with its guards, and traced.

| Closed needlessly | Cause | In the second form |
|---|---|---|
| New folders in a short night on ext4 | A birth counted as a move, and a refused lookup as its proof. | A newborn has left nothing. Where the run has every record, the places that it names are judged. |
| A still tree without a log, in part to root | A refused call made a directory unknown. | It is no sign. Only a rescan by id that is cut after a gap, or aborted, needs an answer. |
| Files below a directory that got a new mtime late | The night before had closed it, so its true rights looked like an opening. | The note `closed` tells those apart. |
| All that had changed below a silent server | Its directories were unknown. | They are as saved. |
| 29,000 files in a few frantic nights without a log | A directory above them was closed already, but to another owner. | That is enough. |
| Untouched hard links, and files from just before the run | All links shared their guards, and ten seconds of a clock's lag counted. | A file that has lost no name is judged name by name. |

The rule's extra calls also moved a seed of `ShortListNights` onto [an older fault](bugs/short-nights/a-night-that-only-confirms.md).

## What cannot be told

In each of these, a harmless history gives the same answers as a leak. Closing both would hit open trees, in every outage or hurried night.

| The leak | Its harmless twin |
|---|---|
| A directory is closed and opened again between two looks, or touched by day and opened up late. | New mtimes, which a log shows in the same way |
| A project has moved into a private home, and only a server that is down has the record. | Any project on that server |
| Without records, a file's way changes twice during the run. | A temporary file, or a rename |
| Without records, it changes once, and the run can no longer ask, or has no id to find the directory by. | Any file that is written during such a run |

A closed directory also lets in its owner. The first form gave it to root where a missing guard might shut that owner out. But closed and unread directories pass for guards too, so users lost their folders by a chain of closings.

`Oracle::checkSecrets` excuses the last two rows and that owner, each only for the users whom that snapshot lets in. The seeds change a directory's rights only once.

| Not taken | Why |
|---|---|
| Asking for the whole way right after each young file's reading | Three requests for each level, on every busy file, and still a race |
| Marking every file of a long rescan's later nights | A first backup would judge all of them while it closes. |
| One more request for each directory on the way to what is owed | Tried. Five tests of short nights no longer ended. The lookup now brings the ctime, and the root's rights come with opening the source. |
| Judging each directory with a young ctime | Tried. Under `simfs churn` without a log, the judge's findings about attributes were about 1,200 of 3,900 directories. They fell to under 100 once only those that moved or opened up were judged, and recent files no longer counted as fresh on simfs. |
| Keeping a closed file closed until a night can ask about its way | Tried. Hurried nights of a still tree kept it closed. |

**Costs.** One row for each fresh file, and two for each move during a walk. Without a log, a tree that has changed costs one more stage, with a lookup for each fresh file and three requests for each directory above those.
More is closed than before: what a rescan by id has found changed, if it ends by `abort --keep`, or after a gap and in a hurry. Less is left out: a newborn or a successor is held back only if it has xattrs.

## What stayed

The second form closed nothing in the tester's open trees, and passed 4,000 seeds of `Churn.*` with every version and user checked. But a frantic rescan without a log still had 3 of 40,000 files closed for no cause that the judge knew, after three other causes had been traced and mended. One whole run of the system tests also had a false `busy`, two files closed without a line, and two timeouts. Those were not traced. So only the parts that need no race to show were kept:

- A later night of a long rescan closes a directory on its way that has narrowed, and keeps the first rights of one that has widened.
- A rescan by id that ends without its log, or is cut where the log has a gap, closes each changed file whose saved way the source does not confirm (`relist/unchecked_ways.h`).

`Secrets.*` draws five kinds of source with deadlines, errors, a server that is down and a lost source. If the tree changes only by day, 19 of its 21 kinds keep every secret in 60 seeds. If it changes during the nights, nearly all leak within 400 seeds, and those without a log within fifty. The other two, and twelve of the latter, were expected failures.
