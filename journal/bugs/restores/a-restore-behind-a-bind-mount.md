# A restore into a bind mount undid what an open restore would have kept

**Found by** a tester of restores. `/home` was being restored with `--overwrite`. A second restore went into `/volume/thesis`, where `/volume` was bound from `/home/ann`, and replaced work that was newer than the first one's beginning.

**Cause.** Two targets were tied only if one's path, or a directory above it, led to the other. A part that is bound elsewhere has no way up. Only a server's mount was suspected of that.

**Fix.** The table of mounts tells which directory of which filesystem each mount shows, and so all paths of a place (`target/posix/spellings.h`). If one target holds the other by any of them, they are compared by that path, with the first restore's notes and census.
If they only overlap, those parts share the beginning. A container cannot see the other restore at all. There the beginning is shared if the target's path within its filesystem ends as the saved one does.

**A wrong guess.** That last rule alone is simpler. But it misses a restore of another saved path and a directory that was moved into place, and it ties restores that have nothing in common.

**Cost.** The table of mounts is read once for each other open restore that overwrites.

**Tests.** `test_a_bound_part_of_the_target_shares_its_beginning` and `test_bind_mounts_are_seen_through`. Five of their seven cases failed before.
