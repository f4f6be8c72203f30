# A long rescan ended `complete` with a name that belonged to a new file

**Found by** a sweep of 90,000 new seeds. Three failed, all of `EqualNights.AmongGaps*`.

**Seed 16034161.** A pending file had moved, and a new file had its name. The night closed before that entry, and the listing gave neither an id nor a number, so it passed for the owed file's. The next nights read the file through
a link that they had found, and nobody asked for the old name again. With a link outside the source, its count of links fitted too.

**Fix** (`locateFile`). Where listings cannot tell files apart, an owed file is asked for under all its names, and one that is lost leaves the rescan unproved. To mark each such entry as unlooked was not built: those come
ahead of what is owed, each night, and could take all of it.

**Seeds 16007263 and 16025616** were the test's fault. A night lost its log, a file was opened for writing before the next night registered again, and it was written days later, still open. No log shows that; it is the limit that Lustre's
default mask has. The test avoided such handles only before its first night. After a lost log its source now tells which files are open, as simfs does, and the oracle is unchanged.
Seeds 9201353 and 18602460, from later sweeps, were the same after a night that only cleared its log. In 9300350 a gap had swallowed a close, so that a file which had just been written
still seemed open, and [was held back](../../new-bytes-under-a-name-that-was-left.md). The oracle now knows such files.

**Seed 18824875** was not complete in 48 still nights. The first guess, that the extra calls of `locateFile` used up the nights, was wrong: the last night of each rescan made 43 calls of its 83. Two small files had been replaced, and
the nights went round in a cycle of five. One closed just before their lookups, so they were owed. The next rescan set their names aside unasked. A later night listed the directory for what it was owed, but passed over those names,
since by then such files are taken alone, as they may have grown. `locateFile` missed them, the rescan ended unproved, and nobody had saved the new files.

Now, where listings cannot tell files apart, that listing looks up each name that was set aside (`isOwedAndMayBeReplaced`). To look up the large and linked files there too was not built: the rescan does not set them aside, and
many of them could fill each night before one is read. In a directed test with nights of 30 to 69 calls, 30 of 40 rescans of a still tree ended `partial` before, and none does now. The seed itself now takes another course from its fifth stormy night on, so that test is the proof.

**Tests.** `EqualNights.FindTheFilesThatHaveReplacedOwedOnes`, and the seeds in `EqualNights.WithSeedsThatHaveFoundFaults`.
