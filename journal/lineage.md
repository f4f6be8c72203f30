# The lineage of a snapshot

**The problem.** Only the backup knew whether its ids meant what the last snapshot's did. [Readers guessed](bugs/changing-trees/each-command-guessed-whether-ids-connect.md), in three ways.

| Option | Why not, or why |
|---|---|
| Point to the predecessor | The chain breaks when one is forgotten |
| "It was built on the last" | A new image has a base, and other ids. A damaged catalog has none, and the same ids. |
| Mark the ids that do not last | Every file on such a mount would get a new id |
| **An inherited label, and the crossed mounts whose ids do not last** | Any two manifests answer by themselves, also in a copy or an extract |

A first label is a hash of the identity and the birth. So older manifests have one too, and a filesystem that comes back is known again. Only where neither tells two apart does `--accept-new-filesystem` draw a new one.

**Older snapshots** have no list of mounts, so their crossed ids connect only if a newer snapshot vouches for that mount. A tester showed that an erasure then silently missed a renamed home, so it now waits for one backup.

**A wrong guess.** Shared segments seemed proof enough that two old snapshots were of one filesystem. Two tests whose made-up snapshots share rows across identities failed, so that counts only for equal identities.
