# The same command did not resume, and exited 0 with most files missing

**Found by** a tester of restores; the last row by reading the manual against the code.

| How it showed | Cause | Fix |
|---|---|---|
| A rehearsal's receipts ended the real restore after two files | Receipts were filed by command and root alone, and were looked at before the open run | Each start from the first path begins a new series, which voids the older ones. Receipts count only where no run is open. An unfinished directory is not handed over. |
| After a nightly backup of the half-restored tree, `latest` was small, and was restored in its place | A small restore never looked into the scratch | It looks first. The staging directory also names its snapshot, for a small restore and for a lost scratch. |
| `rm -rf TARGET/*` left the staging directory, and the run went on at its second path | Only a new run asked whether any path was left | So does an open one |
| `find -0 \| restore --paths-from -` began anew each time | The run's name hashed the paths in order | It sums their hashes |
| A path with a receipt was gone, and the verdict was `complete` | One path that was left vouched for all | Each that is gone, or has no file left, is `failed` |

Restoring such a path again was the other choice. But it has been handed over, and its users may have renamed it.

**Cost.** A receipt has one more optional field, which 0.3.0 passes over. A restore with `--path` that 0.3.0 left unfinished has another name now, and starts anew.

**Tests.** `test_restore_resuming.py`.
