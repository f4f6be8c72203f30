# One junk object made `lock` accept the loss of a snapshot

**Found by** a tester of upkeep, who had the bucket's keys and no password. An object whose name passes for a later edition of the newest snapshot, a `lock`, the deletion of all bundles and segments, and another `lock`: both exited with 0, and the locks of the contents ran out. New in 0.7.0.

**Cause.** Three gaps in a row. No check ran when an object was only added, so the junk became a problem "that the last inventory had too". `lock` had its own test for a blind check, which missed an entry that cannot be read. And a blind check could still excuse the loss of anything but bundles.

**Fix.** `check` and `lock` share `CheckFindings::isBlind`, and a blind check excuses nothing. A new entry of a snapshot that the last inventory has is treated like a deletion, since it hides the old one: it is checked, and stays out of the inventory if that fails. So the newest inventory still restores.

**Elsewhere.** Another tester added a junk hold with a higher number. It passed for a newer snapshot, so the real one could be forgotten and deleted with exit 0. No check reads a hold. Now only a snapshot with an entry counts as a source's newest (`test_a_junk_hold_passes_for_no_newer_snapshot`).

**Cost.** While a snapshot's entry or catalog cannot be read, every `lock` after a deletion exits with 3 and keeps all locked, until that is repaired or forgotten.

**Test.** `test_a_junk_entry_excuses_no_deletion`, with the junk before and after the first inventory.
