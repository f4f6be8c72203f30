# One user's files starved the others'

**Found by** a tester of short nights.

**How it showed.** Three huge files that changed daily kept other users' untouched files unsaved for weeks. A drop of small files into a saved directory delayed everybody's edits by nights.

**Cause.** A waiting file's weight aged to nothing, and the turn was charged that weight, so a file that never gains took every first turn. All new names of saved directories were one stage, in no order.

**Fix.** A file whose unfinished attempt is outdated does not age, and a group pays for real bytes. A directory's new names past the first 64 wait with the new directories.

**What remains.** A huge file that stands still and has waited long is let in whole, and shares the nights with the others until it is done.

**Tests.** `ShortNights.HugeFiles…` and `ShortNights.ADrop…`.
