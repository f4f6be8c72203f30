# A short night looked like a sharp fall

**Found by** a reader of the code, and then reproduced. Most of a source's files moved into what a short night left pending. `forget` exited with 1, and advised a `--force` that would also have accepted a true fall.

**Cause.** The guard did not count what waits in `~lost`.

**Fix.** If the `~lost` of an `incomplete` newest snapshot makes up the difference, the snapshots from before stay without a question. The next whole look either ends that, or shows the fall.

**Not chosen.** To count those files as present: `forget` could then remove every snapshot that shows a true fall. Or to do the same for an unproved night: a busy source has no others, so its alarm would come a month late.

**Test.** `Lost.AShortNightThatHasYetToFindThemShowsNoFall`.
