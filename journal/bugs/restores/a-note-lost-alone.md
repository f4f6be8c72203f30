# A power cut took a restore's note, and left the change that it explained

**Found by** a tester of power cuts: a resumed `--overwrite` once kept a stale hard-linked file as `changed_since`. That no sync lay between a note and its change was known from reading.

**Cause.** They are one. A restore notes a file before it replaces one of its names, since that moves its ctime. With several metadata servers the note may lie on another, and be lost alone. The next attempt then takes its own step for a user's, and keeps the damaged file under its other name. It exits with 3, and nothing is lost. With two servers, and a cut after each write to either journal, one step showed it. An earlier trial had missed it, since it had no hard links.

**Fix.** Where servers commit apart, which is simfs and Lustre, a sync lies between notes and what they explain: the replacement of a linked file, a directory's new rights, the work in directories that were there, and the record. One sync serves all who wait.

**Not covered.** The notes that are soon removed get no sync, since on Lustre that would be a commit for each replaced file. They only serve after a kill between two calls, and their loss keeps a file.

**Cost.** A repair of 1,500 directories, each with a damaged file of two names, on three metadata servers. The machine was crowded, and the journals lay in memory, so a disk adds its time to each shared sync. Lustre was not timed.

| Target | Before | After |
|---|---|---|
| `simfs://` | 3.0 and 3.5 s | 2.9 and 3.3 s |
| A mount | 27 and 29 s | 27 and 31 s |
| A mount, with nothing damaged | 8 and 12 s | 10 and 13 s |

**Test.** `TargetPowerCut.OfOneOfTwoMetadataServersLeavesNoStepOfARepairToBeTakenForAUsers`, which failed before for the second server.

## That sync undid a user's chmod

**Found by** a trial of the fix. A data server stood still for 2 s while users closed their directories, and 256 of 900 were open again afterwards, with no remark. Through a mount it was older, and hit 32.

**Cause.** The notes and their sync lay between the last look at a directory and the change of its rights: as it is finished, and as it is narrowed, reopened or taken over.

**Fix.** The last look comes after the sync. Finishing only changes its order, since a step's note vouches for nothing that the look would call a user's change. Entering looks once more, and begins again if the rights have changed. Only leaving the call out would not do: the user's mode would count as the one from before, and be overwritten in the end.

**Not covered,** by reading: a chmod to the very mode that the restore narrows the directory to passes for its own step, during that sync as after it.

**Cost.** One more look for each directory whose mode is changed on entering.

**Test.** `RestoreMeanwhile.AChmodDuringAnySyncIsKeptAndNamed`, which fails without either half.
