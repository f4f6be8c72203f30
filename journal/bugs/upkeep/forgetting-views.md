# Backups of btrfs snapshots were never forgotten

**Found.** A tester of the field: five nights from read-only snapshots, and `--keep-last 2` kept all as "last of its
filesystem".

**Cause.** `forget` compared identities byte for byte, and a view's ends in its instance.

**Fix.** It asks the same function as a backup whether two are of one tree.

**Tests.** `Forget.ViewsOfOneTreeAreOneFilesystem`.
