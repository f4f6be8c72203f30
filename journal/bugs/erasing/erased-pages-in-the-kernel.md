# A mount served erased pages from the kernel's cache

**Found by** a tester of access rights. It is what [the first fix](erased-files-that-came-back.md) left.

**How it showed.** A process that had read a file through a mount went on reading it after `erase` and `prune`.

**Cause.** The mount learnt of an erasure only when it was asked something, and the kernel asks nothing about what it has cached.

**Fix.** While the kernel knows any file of a snapshot, the mount lists the snapshots' keys every 5 s. After an erasure it has the kernel drop the attributes of that snapshot's nodes,
and the pages of those that have gone. A snapshot that was forgotten before the erasure gets no new edition, so all of it is withdrawn.

Reading past the cache would have needed no looks, but it forbids shared mappings and costs every reader.

**Cost.** An idle mount that has been used makes two listings every 5 s.

**Test.** `test_an_erased_file_that_was_read_and_is_still_open_gives_nothing_more`.
