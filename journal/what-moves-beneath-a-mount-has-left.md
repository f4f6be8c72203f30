# What moves beneath a mount has left the source

**Problem.** A saved file is moved into a covered directory. It looks deleted, still exists, and stays in older snapshots only for as long as the policy keeps them. That takes an unmount, a second mount, or a mount that only the backup's machine has. Release 0.6.0 [looked beneath every mount](bugs/mounts-and-views/moves-beneath-a-mount-that-is-not-new.md) each night.

| That look | |
|---|---|
| missed | all for a plain user, unbindable sources, covered trees of over 20,000 entries, and busy ones: four expected failures |
| ignored the cap | 100,500 requests under `--max-ops 50`, against 316 without it |
| made harmless nights `partial` | a mount that was made again, or a covered directory in use, on a day with any deletion |

**No whole fix exists.** With a mount on `disk` that stays, `mv f door/disk/` by another mount and `rm f` answer every call of a plain user alike. Root can look. But a move out of the source's root, or into an excluded directory, has the same result for root too, and nobody calls that a loss.

| Option | Why not |
|---|---|
| Keep every night with a deletion | No snapshot of a source with a mount could ever be forgotten. |
| Look only as root with lasting ids, in capped tasks | It costs a walk of every covered tree on each night with a deletion, and still misses the rest. |

**Decision.** The source is what its path shows. The look is gone, with about 500 lines. A mount that comes over saved files still keeps them, and so does [a new mount on a night that drops something](bugs/mounts-and-views/dropped-beneath-a-new-mount.md).

**What 0.6.0 stored.** Its record of the mounts was an optional field of the handover, whose number stays reserved. Its doubts are of the kinds that other rules raise too, and end as those do: when the files are seen again, when the mount goes, or by `forget --force`.

**Tests.** `test_new_mounts.py`; `OlderRelease.TheDoubtsOfRelease060AboutAMountEnd`.
