# A check of every file was forgotten after a clock went back

**Found by** seed 671000534 of `simulate nights`, one of 3,100: a `complete` snapshot had stale contents.

**Cause.** After a Lustre server's restart, [every file is owed a check](../../open-files-command.md). A stretch of the rolling rescan counted as checked if its last look was dated after the night that noticed the restart. On that night the lead's clock was 53 minutes behind, so the older looks lay in the future. The night rightly took them as owed, but its deadline came first. On the next night the clock was right, and those looks passed for new ones.

It needs a write with no record, a clock that is behind an earlier look on just that night, and a night that is cut short. The rolling rescan would have found the file in its turn. By its code, 0.6.0 had the same fault on the night after its failovers.

**Mend.** The night from which looks count dates all later ones back to just before itself. A flag for each stretch would need no clock, but is a new stored field.

**Test.** `Rolling.StillOwesItsCheckAfterAShortNightWhoseClockWasBehind`.
