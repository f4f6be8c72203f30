# What moved beneath a mount that was not new lost its last copy

**Replaced** by [a rule that needs no look](../../what-moves-beneath-a-mount-has-left.md). What is called open here went with the look.

**Found by** a tester of the rule for new mounts. A disk is unmounted, a folder is moved into its bare mount point, and the disk is mounted again, all between two nights. Or a file is renamed, and another is bound over it.
A second reader added a move by way of another mount, which on a server is any other client. The backup took each for a deletion, and `forget` removed the last copy of a file that still existed.

**Cause.** The walk asked only about a directory that was no mount the night before. It did not ask on a night with new ids, where `forget` drops the snapshot before once the old ids are back.

**Fix** (`backup/seal/covers.h`). One stage before the seal goes through the table of mounts, whatever the kind of night. Each mount must show that it hides nothing which the night has dropped.

| What is known | It is in doubt if |
|---|---|
| All that lies beneath, with lasting ids: for root, and for anybody in a view | The last snapshot or its `~lost` has one of those ids, and tonight's has not. The doubt ends when they are seen again. |
| The same, but ids go by path or are new | The names or a directory's ctime differ from last night's. With no record of that, if a ctime is later than the last snapshot. |
| Only a part: the first 20,000 entries, or what is not closed | Either of those. The next row counts too, if a directory may lie in the rest. |
| Nothing | It is new, or has another unique mount id while the root's mount has the same |

That night is `partial` and has a `~lost`, and `forget` keeps the snapshot before. A night that drops nothing and has not seen the whole tree hands its suspicion on.
The walk's rule for new mounts stays: a joining machine may have a mount that the lead lacks, and after a damaged catalog there is nothing to compare.

| Option | Why not |
|---|---|
| Any file beneath counts | Strays lie there for years, and every night would be `partial`. |
| Only ctimes | Other clients may use a covered directory daily. A short night may drop a file long after its move. |
| Open each dropped file by its id | It costs a call for each deletion, does not tell where the file is, and needs ids that open. |
| Every new mount id counts | Each reboot and each container would keep a snapshot until a person decides. |

**What cannot be known.** For a plain user, take `mv f door/disk/` and `rm f`, with a mount on `disk` that stays. No call that this user may make answers differently. The only safe answer keeps every night with a deletion.
The same holds across a reboot, before Linux 6.8, and for a mount that is made again every day, of which only the first day counts.
`test_what_moves_beneath_a_mount_that_stays_keeps_a_plain_users_copy` is expected to fail.

**A tester of the fix found four more.**

| How it showed | Fix |
|---|---|
| A covered directory in daily use, with over 20,000 entries or without ids, made every night `partial`. | Where ids tell, only the directories that were not listed count by their ctimes. Changes raise one doubt, and no other until 30 still nights have passed. A move among them is missed. |
| On a slow server the look took 53 s, and short nights published nothing. | It ends after 2 s, and after 64 entries once the night closes. |
| A plain user's remade mount was not known below a renamed directory. | Last night's record is also sought by the directory's id. |
| On an unbindable mount, `open_tree` refuses even root. | **Open.** A process in a mount namespace of its own could look, and was not tried. `test_root_looks_beneath_the_mounts_on_an_unbindable_one` is expected to fail. |

**Also open.** The bounds of 20,000 entries, 2 s and 30 still nights are Sheaf's own, so what they miss is a bug. A look in tasks that resume, only on nights that drop something, would mend the first two. It was not tried.
`test_what_moves_deep_into_a_large_covered_tree_keeps_a_copy` is expected to fail.

**Cost.** A source with mounts has one more stage, and a look beneath each. A plain user's remount on a day with any deletion costs one `partial` night, and one question of `forget` after 30 days, unless the mount is not crossed and has gone by then. NFS, ZFS and autofs were not tried.

**Tests.** `test_new_mounts.py`, from `test_what_moves_beneath_any_mount_keeps_a_copy` on.

**Open: the look is not capped.** A tester of the bounds saw 100,500 requests in 8 s under `--max-ops 50`, with 20 mounts that each covered 5,000 files. Before this fix there were 316. Paying for each entry would make a capped look see less in its 2 s, and so lose more. Undoing the look would bring back the loss. `test_the_look_beneath_a_mount_counts_its_requests` is expected to fail.

`sheaf skipped` said of such a mount that it had come during the run, since a later rule in `lackOf` overwrote its sentence. The shared mount's seeded test showed that, and now demands the right one.
