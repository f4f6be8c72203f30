# What moved beneath a new mount was dropped under `complete`

**Found by** a tester of mounts, for a plain user on Lustre or an overlay: `mv data projects`, and then a mount on `projects`. New tests showed the same for root on Lustre, in a night from the log, and for anyone if a directory is moved *into* a new one that is then covered. With `--cross-mounts`, or as root, no snapshot was kept for it.

**Cause.** A mount counted as harmless unless the run could name a saved directory beneath it.

**Fix.** More sources can name it, and it then keeps its last version.

- Lustre's listed number is a folded FID, which can be unfolded: a metadata server's sequence has at most 2^17 objects.
- Root looks through a private copy of the mount on a server's filesystem too, and also in a night from the log.

For all the rest, a new mount is harmless only on evidence: the night has dropped nothing, root sees an empty directory beneath, or an automounter made it. Otherwise its name is listed, the night is `partial`, what it dropped is in `~lost`, and `forget` keeps the snapshot before.

After a damaged catalog every mount counts as new, and anything as dropped. All snapshots are then kept, since the damaged ones will be given up. So they are if a crossed mount may be away. To build on the newest sound catalog was not chosen: nights share their segments, so it may be weeks old, and each try reads a whole one.

**Why only one night is `partial`.** `mv data new/` and `rm -r data`, each followed by a mount on `new`, look the same to a plain user for as long as the mount stays. To stay `partial` would fail every night after any new mount on a busy site. So later nights are `complete`, and the older snapshot stays until the mount has gone or a person gives it up. With `--cross-mounts`, or as root, only a person does.

**A wrong guess.** In the catch-up, a name's claimants seemed to tell what the log had moved there. They are only backlinks of the catalog.

**Cost.** A plain user's new mount, on a day with any deletion, costs one `partial` night. Lustre was tried only on the mock.

What moves beneath an older mount [has left the source](../../what-moves-beneath-a-mount-has-left.md).

**Tests.** `test_new_mounts.py`, `test_what_is_logged_as_moved_and_is_then_covered_keeps_a_copy`, `test_a_plain_user_knows_a_covered_directory_by_its_folded_fid`.
