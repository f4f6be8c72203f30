# Two rare seeds of the catch-up

**Found by** a sweep of `Churn.*` with new seeds. `SHEAF_FIRST_SEED` replays them, until a change in the order of calls deals the seeds anew.

**Fanotify, seed 3107821: a file is neither stored nor listed. This is open.** It has two links, and the rules exclude one. During the catch-up a directory's rename lets that link in, and then another file is renamed over the first.
The snapshot has the directory at its earlier place, where the link is excluded. The lookup of the first name finds the successor, and the log does not say who was replaced. The note on that name goes at the seal, since the name is not empty.
The next night has the file.

A mend would take each file that a lookup finds replaced for a late departure. But the log cannot tell that from a replacement before the cut, so files that were saved over could come back as `name~id`. It was not built.
**Test:** `HiddenVictims.*`, which expects the failure.

**Lustre, seed 3100427: an excluded subtree is in a quiet night's snapshot.** It follows three `partial` nights with errors, migrations and rules that depend on the path.
A directory that had inherited entries is listed again, though it counts as listed. The catch-up did not expect that listing, and so gave it no path for the rules. A rule with `!` could likewise have been missed, which would leave
names out. It now asks for the path there too. My first guess, the limit on rounds of the rules, was wrong. **Test:** `Churn.RareSeedsOfLustre`.
