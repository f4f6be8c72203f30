# Two directories with equal times were stored as each other

**Found by** a reader of [the proof of one instant](one-instant.md). It needs a mount without lasting ids whose times are coarse, as on sshfs.

| How it showed, under `complete` | Cause | Fix |
|---|---|---|
| Twins changed places within the tick of their parent's last change. One was stored twice, and the other not at all. | A parent that was only young was listed again, and its subdirectories were judged by their times | All below its subdirectories is looked at again |
| A directory moved into a twin that had been listed, and was lost. The twins changed places between two calls of the last pass. | The other twin answered at that path, and their parent had been asked already | After a proof, each directory with subdirectories is asked once more (`ways.cpp`) |

**Why level by level.** An answer at a path counts only if all above it was unchanged afterwards. One more pass in any order has the same flaw one level up, however often it
is repeated. So the deepest directories are asked first, in a stage for each level. The cache of sshfs can still answer for a parent from before its children were asked.
A loss there now takes two exchanges of twins, at two levels, each within its own window.

**What went wrong on the way.** I first looked again at the young directory's own files too. Five tests showed that young files were then read twice in a night.

**Cost,** only without lasting ids: one call for each directory that has subdirectories, one stage for each level, and on sshfs another 21 s. Those directories must hold still
until then, so a busy tree is unproved more often. A young directory costs the status of all below its subdirectories.

**Tests.** `ByPath.*`. Both failed before.
