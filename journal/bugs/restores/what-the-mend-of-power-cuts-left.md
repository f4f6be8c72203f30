# A power cut of the target's server still dropped ACLs, failed a file and made a restore spin

**Who found it.** A tester of [the first mend](a-power-cut-of-the-targets-server.md), on real processes, with each simfs server on an ext4 that was shut down in the middle of a restore.

**Directories lost their ACLs, and were open to their group:** 205 and 296 of 1,200. The old life of the server had answered the ACL, and lost it. The mode and the removal of the mark landed in the new life, since only the next sync failed. The successor found no mark, and took the directory for handed over. Now a target's channels send no change once their process has met a second life of any server, also none that was under way. It fails with EIO, and the sync that follows ends the process as before. The mount goes on sending, since other programs use it.

**A file was `failed`, and the restore over,** after a data server's cut below a mount. The first mend brought this in: EIO from the file's `fsync` counted as that name's refusal. Now it also fails every later sync of that mount, so nothing is reported and the exit code is 4. That holds for Lustre and NFS too, where it was not tried. The cost: a file whose `fsync` always gives EIO stops the restore each time, as it already did on a local disk.

**A restore to a mount never ended.** Its staging area listed names that had no object, so `unlink` gave ENOENT and `rmdir` ENOTEMPTY, a million times at each level. To stop after a round that removes nothing would be wrong, since two processes may clear one area. Now a name is left if five listings in a row are the same and it has no object. Its area is renamed, so that late walkers find it gone, and a warning names what to remove after a repair.

**A cut while the target was prepared gave exit 1 and "No such file or directory".** Tasks synced before they told of a failure, and the command did not. Both now use `onSoundTarget`.

**A resumed small restore left directories root's, with mode 1700,** and called them `kept`. The guess was that it needed a second mend, since a finished parent hides an unfinished child on another server. But a child that still has its mark is found, so the first mend above was enough.

**Left open, both only through a mount of simfs,** and [mended since](power-cuts-below-a-mount.md).

- The mount tells of a new life only at `fsync`, so changes through it still build on lost ones. One of 11 cuts left four directories `kept` with the wrong owner, and an ACL can be lost in the same way. Lustre's and NFS's clients are meant to replay or commit such changes.
- A name in the tree itself that has lost its object cannot be replaced, and is `failed: File exists`.

**The tests.** `TargetPowerCut.NoChangeIsMadeAfterIt` and `TargetLoss` in `restore_test`, and `test_restore_lost_writes.py`.
