# A count of links that was older than the name

**Found by** the oracle of the projects' grades, in one of 1,500 seasons that have a project too large for a night. A snapshot lacked a name that had not changed, of a project that was called saved. The contents were there under another name, the old one was listed as slipped, and the next rescan would have put it back.

**Cause.** A night that is cut may take an unseen name from a file that has one link, has not changed since the walk began, and was seen elsewhere. That assumes that the count was read under the name that was seen.
A rescan by id reads each object first, and lists the names apart. A link that is made between the two looks like a move. The log shows such a link, and this night had lost its log.

**Fix** (`hasMovedBefore` in `backup/keep/names.cpp`). The count decides only if the walk goes by path, or the log is whole.

| Wrong guess | What showed it |
|---|---|
| The reading under the new name had been cut, and had left no trace | The season still failed. No reading had been tried. |
| It is enough that the run has a log as it ends | The new test still failed. After a gap, a run registers anew and keeps the rows that it has. |

**Test:** `ShortNightNames.ALinkThatIsMadeAfterTheCountWasReadIsNotTakenForAMove`.
