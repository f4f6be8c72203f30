# A night was `complete` with a segment whose two copies were both damaged

**Found by** a trial of [the run's cache](../../a-cache-for-the-run.md) with real processes and MinIO, before it was released. A proxy changed the bytes of one of the night's own segments, from just after its first read.

**How it showed.** 12 of 14 nights ended `complete`, and `check` then found that their catalog failed authentication. Without the cache, none of 6 did.

**Cause.** The audit's reading had been the evidence that the store holds the night's rows whole. The twin was copied a few seconds later, unopened. With the cache, the audit gets bytes that were fetched stages ago, so that gap grew to the length of the run. We had asked which reads are evidence, and kept those of the first audit. We missed that a night's audit is evidence too, by accident.

**Fix.** A twin of one of the snapshot's own segments is made only from bytes that have just been authenticated, by the stage and by the lead alike. That also closes the old gap. The stage takes them from the cache if it can, and then the twin is sound whatever has become of the first copy. If no sound bytes are found, nothing is published.
A segment of an older snapshot that has lost its twin is still copied unopened, since one bad block there must not cost every later night.

**Cost.** No request. The bytes are decrypted once more, which for the lead is at most 32 MiB.

**Test.** `EndOfWalk.ANightsSegmentThatRotsBeforeItHasItsTwinIsNotPublished`, which fails without the fix. It has no cache, so the stage's use of cached bytes ran only in the trial, where 4 of 6 nights now stopped and the other two had sound catalogs.
A second reader found one more way, a twin whose place cannot be read. The only copy is now authenticated there too (`Twins.TheOnlyCopyThatCanBeReadIsChecked`).
