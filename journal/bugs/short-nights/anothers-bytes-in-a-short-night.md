# A short night gave a file another's bytes

**Found by** a reader of [what an earlier entry had left](../../one-id-at-two-places.md). A server showed two users' files with one inode number. A first backup ran out of time, and both names restored with one file's bytes.

**Cause.** Two new names of one id are compared only when the names are settled, and a night that is closing can make no calls. It kept both, as for a file that has moved.

**Fix.** On a server whose ids may be shared, a new file that counts one link and is left with several names keeps no contents. It is pending, as before. Nothing records by which name it was read: two tasks write the same record, and either may win.

**Costs.** A new file that really moved during a cut night waits for the next one.

**Left then, and now [an assumption](../../limits-without-a-fix.md).** A joining machine that shows one user as another still saves the wrong owner, unless that user has an entry near the top. The cure is for each machine to hand in one file of each owner, for the first machine to confirm. Tasks cannot yet be bound to a machine, and it was not tried.

**Tests.** `PrivateBytes.ACutNightGivesNoBytesToNamesThatMayBeOfTwoFiles`; `test_joiners_owners.py`.
