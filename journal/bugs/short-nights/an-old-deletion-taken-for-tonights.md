# A live file was put in `~lost` too

**Found by** seed 172000856 of `Closing.Each*`, one of about 10,000.

**Cause.** A night finds what it has dropped by reading only the segments that hold its own rows. One night had dropped the file, and the next had found it again. A later, unproved night merged its
small segments with those of the first, and not with the larger one of the second. So it saw the old deletion, with nothing above it. The file then had a record in the tree and another in `~lost`, under one id.
Nothing was lost, and no release has the fault.

**Fix.** Such a reader passes over the rows that are older than the run (`isTonights`). The audit and most others already did. Four more did not: the search for lost links, where an old record could
hide a file that had to be asked again, and three readers of tonight's notes. They got the same test, though none was seen to go wrong.

**Test.** `Lost.LackAFileThatAnEarlierNightHasFoundAgain` arranges that merge. It and the seed fail without the fix.
`MergedRows` and `MergedNotes` put old rows beside tonight's for the other four readers. Without the fix, the search for lost links leaves a file with stale contents in a `complete` snapshot.
