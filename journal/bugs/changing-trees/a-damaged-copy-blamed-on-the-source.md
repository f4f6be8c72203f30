# A damaged copy was blamed on the source

**Found by** a tester of upkeep. A file whose stored copy was found damaged or lost during a backup was listed as `unreadable`, with "Input/output error".

**Cause.** The seal had no other note for it.

**Fix.** An errno of its own marks the note, and `skipped` calls it `damaged`. EBADMSG would not do, since ext4 and XFS give that for a bad checksum.

**Test.** `ReportedDamage.ARunThatIsOpenMeanwhileIsNotComplete`.
