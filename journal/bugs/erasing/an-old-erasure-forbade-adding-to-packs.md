# An old erasure kept a copy from adding to its packs

**Found by** a tester who killed upkeep commands, and later by one of the upgrade.

**How it showed.** After erasures in both, a vault's pulls ended with "a new snapshot would add to packs", for good. And after one `erase --everywhere` by release 0.5.0, the extracts of nights that the copy had forgotten were declined, however late those nights were.

**Cause.** An extract and a night each use parts of a pack that the other does not. A copy that did not know what it had erased could not let a pull add to a pack. For the first tester that was any erasure, since the build was older than [sifted pulls](../../sifted-pulls.md). The kills had no part in it. That is from reading the log and the code of that time: the same seed and others did not show it on later builds.
Afterwards it held for `--keep-elsewhere` and for release 0.5.0, and did not ask how old the arriving night was.

**Fix.** `--keep-elsewhere` is remembered now. An erasure by 0.5.0 counts only until a pull has passed it, and for the extracts of nights before it.

**Test.** `test_an_erasure_by_release_5_keeps_out_no_extract_of_a_later_night`.
