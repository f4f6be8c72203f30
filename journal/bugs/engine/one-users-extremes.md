# One user's deep tree or largest file held up or spoilt the work of all

**Found by** testers of stress and of contents.

| How it showed | Cause | Fix |
|---|---|---|
| Erasing a chain of 8,000 directories took 27 s | Each climbed to its project anew | A climb is remembered: 1.6 s |
| `verify` took minutes in such a tree | It followed each path from the root | `DrillWays` remembers directories |
| A chain of 2,000 that was turned round took 60 s to back up | Each old parent was sought along its whole old path, which led on through other directories | The search ends at a directory with another id, which gave 8.6 s. Remembering the directories that have left their paths gave 2.1 s, beside 1.4 s for the full backup. |
| A file of 2^63 - 1 bytes was unreadable on XFS | One byte past its end was asked for | It is not |
| An ACL on an overlay of XFS never restored cleanly | XFS's own copy of it was dropped only on XFS | It is dropped everywhere |
| `--map-uid` read a pipe without end | Only a file's size was checked | The bytes are counted |

**`forget` took quadratic time in the configured sources,** since it read all sources' records for each. Reading them once for all would let it delete by an older view. So it passes the whole gate once, keeps only the sources' names, and reads each source and its extracts afresh in their turn (`test_forget_reads_no_more_for_each_configured_source_beside_many`). It [came back once](../upkeep/forget-read-every-run-for-each-source.md).

**Tests.** `test_extremes.py`.
