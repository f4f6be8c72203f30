# Prune removed the sound rows of a damaged layer

**What happened.** With one bad block in both copies of a layer, prune read the rows before it, took those for stored, and wrote only the others anew from the bundles' indexes.
Every pack then had a place, so it removed the damaged layer, and the sound rows with it. The next prune saw a joined bundle with some rows, took those for all, and deleted the packs without one.

Prune also swept the segments of a layer whose root was away for a while, though it knew that packs in use had no row.

**Why no test saw it.** They all spoilt a layer's first block, so that no row of it was ever read. Both were found by reading the code, before any release.

**The rules now.** While any layer is read only in part, the next one gets every row. While any pack in use has no listed copy, no rows are swept, and no joined bundle is touched before its index has been compared with the plan.

**Tests.** `PackTable.ALayerWithOneBadBlockCostsNoRowOfTheOthers`, `AJoinedBundleWithOnlySomeOfItsRowsIsAskedForTheRest` and `TheRowsOfALayerOutlastTheAbsenceOfItsRoot`.
