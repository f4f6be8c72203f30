# A witness for open rights

**This rule was undone,** in commit 987ece89. Reverting that brings back its code and tests. The leaks that it mended are open, among them four that a tester of the core found: a `chmod` either way between the nights of a long rescan, `abort --keep` of a rescan, and a cut rescan after a gap in the log.

A tester of the rule saw no leak in 250 nights. But short nights closed new folders in a tree where all was open, and gave some to root. A directory that the walk had read, and whose recheck the deadline refused, counted as unknown. `ShortListNights` no longer led back to a list, tests under churn failed now and then, and the judges had been widened to let such closings pass. Next: let a record that was captured after the directory's last change be a witness, and keep the judges as they are.

What follows describes the undone code.

**The problem.** A snapshot's names, rights and contents are read at different moments. Together they can let in somebody whom no moment did. The guard had one test for each such story, about a dozen, and each new story needed another.
Its seeds had one stranger, no `chmod`, and a check that was switched off. With four users, groups, ACLs and changes of rights, 20 to 40% of the seeds without a log leaked.

**The rule.** Whatever has changed or moved keeps its rights only if it has a *witness*: one moment at which it was as it is saved, and at which its true way let in all whom the saved way does. What lies untouched below it shares that moment, so the cost follows the changes.
Where a moment's way is not known, every way that it may have been counts, and an unknown directory lets in only root.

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
- *A closed directory still lets its owner in.* If the missing guard may shut that owner out, the directory is saved as root's.
- *An outdated copy from tonight's walk* has no moment in the history. It stays open only if nothing on its way has moved or opened up.
- *A directory that cannot be read, or whose server is down,* is unknown. So tonight's changes below it are closed.

| Not taken | Why |
|---|---|
| Asking for the whole way right after each young file's reading | Three requests for each level, on every busy file, and still a race |
| Marking every file of a long rescan's later nights | A first backup would judge all of them while it closes. |
| One more request for each directory on the way to what is owed | Tried. Five tests of short nights no longer ended. The lookup now brings the ctime, and the root's rights come with opening the source. |
| Judging each directory with a young ctime | Tried. Under `simfs churn` without a log, the judge's findings about attributes were about 1,200 of 3,900 directories. They fell to under 100 once only those that moved or opened up were judged, and recent files no longer counted as fresh on simfs. |
| Keeping a closed file closed until a night can ask about its way | Tried. Hurried nights of a still tree kept it closed. |

**What cannot be told.** These pairs of histories give the same answers, and closing the harmless one would hit every busy tree.
- A directory is closed and opened again between two looks that find it open. A log shows that like two new mtimes.
- Without the log's records, a file goes to a private place, is written and read there, and is then deleted, alone or with its directory. Any temporary file leaves the same.

`Oracle::checkSecrets` therefore excuses a version if its way has had two changes in a night without records, and the run could not ask about all of that way at its end. The seeds change a directory's rights only once.

**Costs.** Two rows for each fresh file. Without a log, a tree that has changed costs one more stage, with a lookup for each fresh file and three requests for each directory above those.
More is closed than before: the changed files of a rescan by id whose last calls are refused, the files written during a run that ends by `abort --keep`, and those below an unreadable directory. Less is left out: a newborn or a successor is held back only if it has xattrs.

**Tests.** `Secrets.*` draws five kinds of source with deadlines, errors, a server that is down and a lost source. `PrivateBytes.*`, `Guard.*`, and the same check in every other seeded test.
