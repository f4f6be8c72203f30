# A sound log was blamed for records that the run had not read

**Found by** a storm on simfs, whose log leaves nothing out. `abort --keep` came in a night's last 2 s. The summary had `missed_changes` 5, and the next night said that a name had changed with no record of it.

**Cause.** The rolling rescan notes what differs from the catalog. The run then reads the log's late records, and counts each difference that none of them explains. A run that lost its log between those two steps had no late records, and judged all the same. Nothing was lost, and the rescan was due anyway.

**Fix.** A run that has lost its log judges nothing. The next one rescans, and so finds any true miss.

**Test.** `Rolling.BlamesNoLogThatItCouldNotReadToItsEnd` counts 4 misses without the fix.
