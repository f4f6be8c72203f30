# Rescans of several nights: false verdicts, dropped files and stalls

**Found by** `EqualNights`, which failed 30 of 20,000 seeds; by more seeds once its nights were made shorter; and by a tester of short nights.
Each row's test is in `LongLook`, and was seen to fail without its fix. The seeds are kept in `EqualNights.WithSeedsThatHaveFoundFaults`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `complete` without a file that had taken the name of a pending one (17861) | The night closed before that entry. It was left to the pending file, which was found under another name. | A name that the listing shows to be another's is left to the look. Besides, a name that the last night gives up as slipped leaves the look unproved. | `FindsTheFileThatHasTaken*` |
| `complete` without what had taken the name of a directory (6485, 14200, 18220) | The same, for a directory that was met elsewhere | A directory is left by its id only if the listing shows that id, and otherwise by its name | `FindsWhatHasTheName*` |
| A file that left its name and came back was dropped (18783) | The name was dropped nights after it was seen gone | The night that drops it asks again (`closing/kept_names.h`) | `KeepsAFileThatComesBack*` |
| A file that moved behind the look had no copy | Only directories were kept | Files are kept too. So is a deleted directory that they may have left, and a file that a saved one has moved over. | `KeepsAFileThatMovesBehindIt` |
| On a site that is never still, a deleted directory stayed for ever | Each cut night lost the count of nights for which it was kept | The count is carried, and a look counts as one night | `ThatIsNeverProved*` |
| Nights gained nothing (1738, 2002 and many more) | Each task followed its path from the root | A walker remembers the directories that it has found, for one stage and up to 4 MiB | `FollowsADeepPathOnce*` |
| A still tree was never proved (1594, 2770) | The passes of a cut night took the names that it kept for changes | A night with names pending makes no passes | `ProvesAStillTreeThatHasLostADirectory` |
| The same | A pending file whose name the look had seen gone was missed again, and that counted as a change | It does not | `ProvesAStillTreeThatHasLostAPendingFile` |
| `--full` spent each night on the same files (7084) | They had changed behind the look, and were left to a next night that does not look there | They are saved | `AFullRunSaves*` |
| Over views of unknown age a still tree was never proved | A directory whose capture was cut had its record marked old, and that record is the only proof there | It stands | `OverPickedViews*` |
| A look claimed the rights of its last night | | It has those that all its nights had | `HasOnlyTheRights*` (written after the fix; the tester's script showed the fault) |

Three more have only their seeds. A file that was deleted between being found and being read left the look `complete` with an old copy (18483); that is a
change now. A young large file was put back into the look each night, which took the time that its turn needed (10835). And where listings have no ids,
the catch-up gives back each name whose lookup was cut, which passed for a change (55, with gaps).

The last sweeps found three more, which also have only their seeds. With a lasting log, a kept file that was read in a new directory stayed marked as kept, so
later records about it were passed over, and the look ended `complete` with stale attributes (16285). In `Closing`: the note on a kept file passed for proof of its
deletion (605), and a restless look that was cut with no name pending kept nothing (7060).

**The test was wrong** in four seeds (4000, 6970, 18730, 19240): `complete`, with a file listed as vanished. In each, the file's directory had been moved out
of the root during the night, on a source where only a path leads to a file. The oracle now allows just that, and the code of before passes all four with it.

**The test was too kind** too. One seed in five had four times as many calls for each level of its tree. With the same for all, three false `complete`s showed.

**Wrong guesses.** That the stalls were all one fault: with paths remembered, four of 4,000 seeds still failed, for other causes. The first directed test
of 17861 passed on the old code, since directories are walked in the order of their ids and it had made them in the other.

**Costs.** One lookup for each name that a look has kept. Where ids cannot be opened, a deleted file stays in the snapshots of a busy tree for one more rescan, listed. A deleted directory stays for three.
