# Two directories with equal times were stored as each other

**Found by** a reader of [the proof of one instant](../../one-instant.md). It needs a mount without lasting ids whose times are coarse, as on sshfs.

| How it showed, under `complete` | Cause | Fix |
|---|---|---|
| Twins changed places within the tick of their parent's last change. One was stored twice, and the other not at all. | A parent that was only young was listed again, and its subdirectories were judged by their times | All below its subdirectories is looked at again |
| A directory moved into a twin that had been listed, and was lost. The twins changed places between two calls of the last pass. | The other twin answered at that path, and their parent had been asked already | After a proof, each directory with subdirectories is asked once more (`ways.cpp`) |

**Why level by level.** An answer at a path counts only if all above it was unchanged afterwards. One more pass in any order has the same flaw one level up, however often it
is repeated. So the deepest directories are asked first, in a stage for each level. The cache of sshfs could still answer for a parent from before its children were asked, and asking them even fills it.
So two exchanges of twins, at two levels, could pass. The cache is now outlasted before each of the top eight levels. Further down that is open: no fewer waits will do,
since each level's answers must be later than all of the level below, and with a wait at every level a tester's tree of 1,000 would cost six hours a night.
That loss was never seen: its test shows the order of the questions, and not the exchanges.

**What went wrong on the way.** I first looked again at the young directory's own files too. Five tests showed that young files were then read twice in a night.

**Cost,** only without lasting ids: one call for each directory that has subdirectories, one stage for each level, and on sshfs 21 s for each level, up to about three minutes. Those directories must hold still
until then, so a busy tree is unproved more often. A young directory costs the status of all below its subdirectories.

**Tests.** `ByPath.*`. `ADeepTree…` has the bound, and expects the failure below it. The others failed before.
