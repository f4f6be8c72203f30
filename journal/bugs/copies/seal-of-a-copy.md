# A copy that published what it lacked

**Found.** A tester of upkeep removed packs from a stopped copy, or from an earlier one, and a reader of the design
suspected the same after a `check`. `copy` exited 0, and the snapshot did not restore.

**Cause.** A pack counted as present if the destination's head used it, or if a checkpoint said that it was written.

**Fix.** Before the run is decided, a seal lists the destination's packs, and reads the header of each that the new
snapshots use. One that is missing, short, or on the last check's list is read whole, and if need be copied again, with
all that the origin has of it. A lost segment has the catalogs copied anew. A seal that was stopped, or has mended
anything, is repeated, up to three times. Readers now try every copy of a pack, since each may hold what another lacks.
At first prune and copy still wanted one copy with everything, and a tester of the fixes showed that both failed after a
mend from a thinner origin; they now merge the copies block by block. A snapshot that the copy can no longer take is
named, with exit 3.

**What did not work, and what is left.** Flipped bits inside an older pack are found only by `check --read-data` on the
copy, after which the next copy that brings a snapshot mends them, as `check --repair --from` does at once.

**Cost.** A listing of the destination, and a small read for each pack in use, in every copy that brings something.

**Tests.** `Copy.ItsSealBringsAgainWhatTheDestinationHasLost`, `Copy.ItsSealFindsAPackThatWasLostDuringTheRun`,
`Copy.NamesASnapshotThatItCanNoLongerBring`.

Since 0.5.0 the seal [replaces no pack that an earlier snapshot uses](../../a-copy-distrusts-its-origin.md).
