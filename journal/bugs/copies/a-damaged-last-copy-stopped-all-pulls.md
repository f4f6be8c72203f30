# A damaged last copy kept every later night out of the vault

**Found by** a tester of the fixes for known damage.

**How it showed.** A file's stored contents rotted, and the backup could no longer read the file, or the one that had replaced it. Each night listed it, and carried the damaged copy on. So `copy` called each night damaged, and took none.

**Cause.** A pull gave up a snapshot for any lost piece. For a replaced file this was new: an earlier fix had let it inherit a damaged copy, which it used to drop.

**Fix.** A lost piece costs a snapshot only if that has it as saved. If it is the last copy of a listed file, [the pull](../../sifted-pulls.md) records the file as never read, warns, and exits with 3. A lost chunk of an unfinished file is left out too. Once the origin is mended, the next night brings the contents.

Below a directory that is unlisted, hidden or pending, no record is marked as old, so at first damage there still stopped the pulls. Those files count as last copies now, and the pull lists each as `damaged`. `~lost` has no notes, so there the name goes too.

**Two wrong steps.** The copy's `forget` removed its own older, sound version of the file, as a tester of this fix found. So the pull held the snapshot before, and again whenever the number of such files changed. That missed a file that was damaged as another was mended. A tester of the operator's tools then showed that an old hold with the same number also served, if an erasure had the pulls sifted.

Now each pulled snapshot notes a digest of the contents that it lacks. The one before is held unless it has the same digest. So a file that is mended while others stay damaged costs a needless hold. To look each file up in the copy's head would not tell what a replaced file, or one in `~lost`, was called there.

**A copy of that copy** saw a sound snapshot in which the file was merely unread. It overwrote the digest with its own, and a vault takes no holds. So it forgot the last sound version, with exit code 0.
It now adds its origin's digest to its own. A hacked origin can cause holds that way, so each pull that brings such a snapshot names them and exits with 3. The hold's reason has lost its count, which no snapshot stores.
The note that a snapshot was sifted is handed on too. Without it, the mended contents would add to a pack that the second copy has in part, which it takes for tampering.

**Not chosen.** The backup could drop such a copy. But it may be mended, and one bad chunk would cost all others of a file that nobody can read.

**What it costs.** While the damage lasts, each pull plans twice, and writes that source's catalog whole. The copy's new snapshots lack the file's sound chunks too.

**Tests.** `test_a_damaged_copy_of_an_unreadable_file_keeps_no_later_night_out_of_a_copy`, `test_a_damaged_last_copy_is_left_out_until_it_is_mended`, `test_a_sound_version_is_held_though_another_file_is_mended_as_it_is_damaged`, `test_a_damaged_last_copy_below_an_unreadable_directory_stops_no_pull`.
