# One sick metadata server, and the others' files

**The problem.** Behind a mount, one metadata server of four that was down or a hundred times slower stopped a whole backup. A restore stood still while any server of its target was down.

Small scenes hid the first. With 6,000 files, a walker's width holds much of the tree, and main lost only 0 to 4 s. With 200,000 files, the rate fell to nothing within 8 s.

## A backup

Two jobs of two walkers, one simfs mount, and servers of 3 ms, on a crowded machine. Each figure is one run, in files a second. Without the fault it is 400 to 600.

| From 8 s after the fault, for 20 s | Down | 300 ms a request |
|---|---|---|
| Before | 0 to 31 | 7 to 226 |
| Late tasks do not count against the width | 0 to 59 | 0 to 27 |
| Also, each subdirectory is a task | 12 to 345 | 84 to 296 |
| Also, [no machine counts as hung](benching.md) | 258 to 358 | Not run |
| `simfs://`, for comparison, as a share of its calm rate | 25 to 60% | Not run |

**A wrong guess.** We expected the width to be the whole cause, and freeing it gained nothing. simfs puts each directory on a random server, so 94% of the directories with ten subdirectories have one on the sick server. Such a task captures
its subdirectories itself, and spawns their listings only when it ends. One waiting call thus held back nine healthy subtrees.

| Option | Verdict |
|---|---|
| Let any task that is late stop counting | Not built. Under a small window, a cap or a slow store all tasks are late, and a task that has started cannot be stolen. |
| Fail calls to the sick server at once | Not built. A failure starts the clock after which files are listed as errors, and this server may only be slow. |
| **Free the width only while one server stalls beside one that answers** | Chosen. Calls still wait in their server's window, so its users see no more of them. The calls that are out still count, since each holds a thread. |

It ends at eight times the width, which is about 1,000 waiting subdirectories for each walker. It needs a window for each server, so it does nothing on NFS, or on a mount whose servers Sheaf cannot tell apart.

## A restore

A task makes some hundreds of files, so nearly each has one on any given server. More width would only have delayed the stall. Instead a file whose call fails goes back into the table of work, for the next round. Each file writes to a step of its own,
so that a half-made one leaves no count behind. A task of which no file succeeds waits as before.

Four more things needed every server, and each hid the next:

| What | Now |
|---|---|
| The sync before each report | A walker that cannot sync ends, and loses its last seconds. Its successor syncs only the servers that have answered it. We had first let the sync wait. That would have acknowledged what a server had lost with its power. |
| The status of a file with two stripes, after its move | It is put off too. |
| The staging directory, on any one server | It lies on the root's. |
| The look at whether the staging area still exists, which lists all stripes | simfs checks that with each create. |

With one server of four down for good, 3,000 of 4,000 files are now restored, against none.

This is for `simfs://`, whose calls fail. On a mount they hang, a restore has one window for all metadata servers, and a write cannot safely be left behind. So there a restore still waits for the whole outage.

**What that costs, and why it stays.** One metadata server of four was down for 20 s, during a restore of 12,000 files through the simfs mount at 3 ms a request. It took 50.6 s, against 30.3. That is 15 s beyond a quarter of the outage, where the aim is 10.
But a quarter is not this server's share on that mount. During such an outage, 200 threads each made, wrote and synced a file with plain calls, in 200 directories. 72 could make theirs, since the other paths lead through the dead server, and **none could sync it**, since the mount's `fsync` waits for every server. So no program finishes a file meanwhile, and the restore loses 0.3 s more than they do.

A real Lustre syncs a file's data without the metadata servers, and keeps paths cached. There a restore could go on making files, though it could commit none, since each checkpoint asks all metadata servers to commit. That would take a window for each server, and a way to leave hung calls behind. It was not built: nothing here could show that it works.
