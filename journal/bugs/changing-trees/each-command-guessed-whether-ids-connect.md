# Each command guessed whether two snapshots share their ids

**Found by** testers of erasure and of access, and a reading of the code.

| How it showed | Cause |
|---|---|
| `erase --everywhere` removed other users' files: on images, on a crossed FUSE mount, and after a new filesystem | Equal identities were taken for equal ids |
| It missed a renamed home on views | Unequal identities were taken for other ids |
| It missed the snapshots from before the root was widened | The path was applied to each snapshot's own root |
| `diff` invented moves, and `forget` a renamed project | Equal root ids were taken for one filesystem |
| A resumed backup went on with a new filesystem | Only a new run compared the births |

**Fix.** Each manifest records its [lineage](../../lineage.md), and these commands ask that. `diff` compares by path where ids do not connect. An erased path counts from the present root, and `../` leads to what a wider one had. Each process of a run compares the source's birth with the run's.

**A wrong step.** A tree that had moved up a level, and left its empty directory behind, passed for a widened root, so the erasure missed its old snapshots. A tester found that. The names in the two roots now decide.

**What it costs.** A `diff` by path reads both snapshots whole, in one thread. An erasure follows no rename within images.

**Tests.** `test_lineage.py`.
