# Directories that kept moving hid untouched files under `complete`

**Found by** a reader of the code, on the real programs: 40 directories moved among 40 parents, and a plain user's `complete` snapshot lacked some. With
`--cross-mounts`, up to 202 untouched files. On sshfs one rename lost or doubled a tree.

**Cause.** Three passes ended the run though none had been quiet, on purpose: see [three-passes.md](three-passes.md). Even a quiet pass proved too little.
A directory that could not be met counted as no change, so one could leave a parent for a checked one, and the parent be removed. Without ids, passes only added.

**Fix.** `complete` needs one instant at which every directory's listing is proved by its stamps. `src/backup/relist/proof.h` has the steps. Otherwise the night is
`partial`, the restless directories are listed, and directories of the last snapshot that were not found are put back for three nights.

| Choice | Why |
|---|---|
| A pass is quiet only if it has found as many directories still as it set out to meet | Counting changes misses every way of not meeting one. |
| The sweep is a reader of its own, and not the next pass | A pass by path follows the live tree, so it silently skips a directory that left a restless parent after the instant. It also rewrites the stamps that it is judged by. |
| What the pin has found is taken in during the sweep's stage | A stage does not see its own rows, so the sweep judges the catalog of before the instant, and scratch directories are caught while they live. |
| A stamp also settles by standing still | A server whose clock is ahead never calls a stamp old, and a still tree must be proved. |
| Without ids the pin lists nothing | Only the listings tell a move there, so the catalog itself must be the instant's. Names that it lacks then are dropped. |
| Subtrees are copied back at the end, and not held during the walk | Held directories look current to the passes, and a proved night should pay nothing. |

**What went wrong on the way.**

- The pin gave up after 128 rounds. Under churn at every call, rounds grew with the tree, and the seeded tests never ended. It counts changes now.
- It looked up every subdirectory of a restless directory, so one that gained subdirectories never fitted into a pause. It now goes by inode numbers, and the sweep checks them.
- Without ids, a directory that was merely young had all below it looked at again, and a still tree's young files were read twice.
- A mount that came or went during the run left the night unproved: the walk hides it by the last id, and the pin did not pass that id.
- I summed the changes and the directories not met into one figure. Still subdirectories that a new listing met counted against it, so a busy pass could be quiet. A tester
  of this fix lost three files with two renames. `APassThatMetAChangeIsNeverQuiet` guards it.
- I kept nothing after a walk that was cut short, believing that it drops nothing. It does if only contents are pending. The trial of mounts found that, and
  `NoRenameCostsALastCopyWhereverTheRunCloses` shows it.
- sshfs answers for a directory's status from a cache, so a pass right after the walk saw no change. Each pass there now waits 21 s.
- The note of a restless directory overwrote the note that said it was kept. Seed 41 of `KeepTheRulesUnderHarshChurn` found it.

**What is left.** Directories with equal times are in [twins-by-path.md](bugs/stores/twins-by-path.md). A filesystem
that moves no time when a name changes defeats any proof by stamps.

**Cost.** A still tree: none, but for the wait while its stamps are young, and one more call for each directory then. A busy one: up to six passes and five sweeps,
each one call for each directory. Without ids, each pass that finds a directory changed asks for the status of all below it, the root included.

A plain user's runs on ext4, 300 directories, under ordinary work spread over all of them, on a loaded machine
(`./dev mounts --churn ordinary --filesystem ext4 --account user --seeds 10 --rate N`):

| Changes a second | 2 | 10 | 50 | 200 |
|---|---|---|---|---|
| `complete`, of 20 | 20 | 20 | 1 | 0 |

**Tests.** In `backup_test`: `DirectoriesThatKeepMovingHideNothingUnderComplete`, `ADirectoryThatLeavesOneThatIsThenRemovedIsFound`, `OneRenameNeitherHidesNorDoubles`,
`ADirectoryThatPausesNowAndThenIsProved`, `AStillTreeIsProvedHoweverYoungItLooks` and `KeptSubtrees.*`. Also `test_without_a_log.py`. Neither the seeded checker there nor
that of `tests/mounts` excuses a move under `complete` any more.
`ADirectoryThatLeavesOneThatIsThenRemovedIsFound` and the two that ask for a proof only guard it: they were not seen to fail before.
