# A restore did not compare digests

**Found by** a trial of what a hacked origin can do to its copy. Whoever has the master key can seal other bytes under a pack's name. They authenticate, and a restore wrote them with exit 0.
Only a drill compared them with the digest in the catalog.

**The fix.** The comparison lies in `readPiece`, which restores, dumps, mounts and drills all use. Such a file is `damaged`, and gets no name.
Hashing the finished file in the target was the other choice. It would read every byte again, and leave `dump` and `mount` as they were.

**Cost.** One BLAKE3 of each byte that is read. Files under 2 KiB have no digest.

**Test.** `Restore.AuthenticBytesThatDoNotMatchTheirDigestGetNoName`.
