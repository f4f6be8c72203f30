# A repair failed for lack of room, though its files fitted

**Found by** a tester of restores. The census was new in 0.6.0, so no release has this.

**Cause.** The census grows with the selected names, and the repair only with the damage. It had to be in the target, so a repair of one file among many could stop as full for ever.

**Fix.** The scratch has the census already, as a sorted table. If a page does not fit, or the target has less than 128 KiB free for each page, the run keeps that table and reads it instead, and removes the pages that it has written.
The second test leaves the room to the files. It is not applied to a census of up to eight pages, since a small restore has no scratch that lasts.

**Not chosen.** Denser pages would only move the point of failure. Taking the census away whenever the target fills would cost it every restore that is stopped by a full disk.

**Cost.** On such a target, a restore that loses its scratch, or another that shares its beginning, takes a new census. Stamps then decide about the time before that, as in 0.5.0.

**Test.** `test_a_repair_needs_no_room_for_its_census` failed before. It also makes a change that only the census shows.
