# Torn copies that passed their checks

**Found by** a tester of mounted filesystems with live writers, and a reader of the list of limits.

| How it showed | Cause | Fix |
|---|---|---|
| A direct write took a file from abc through Abc and ABc to ABC. The copy was aBc, under `complete`. | The second reading came from the page cache, which the first had filled. | Clean pages are dropped before it. A plain user, who cannot tell what was cached, drops them before each chunk of a young file. |
| Half an update through a mapping was saved without the wait of 2 s, if the file had grown. | The path for growing files never took the pause. | It takes the longest that any of its captures asks for. |
| The same before Linux 6.5, and for a plain user. | Where dirty pages cannot be seen, a file was clean once written back. | A file of the last two minutes is searched for a mapping too. A writer that goes on stamps it at least that often. |
| A direct write of over 10 s stayed half saved for good. | It stamps the file as it begins, and nothing waits for it. | A file of the last hour that `/proc` shows open for direct writes is read twice, and again the next night. |

| Not taken | Why |
|---|---|
| A read lease, which fails if anybody has the file open for writing | It makes a writer's open wait or fail. |
| Read again every large file of the last hour | Short nights would spend themselves on files that are at rest. |
| Drop dirty pages too | That starts their writeback, and they are the sign of a writer. |

**Costs.** A young, clean file is read from the disk twice. A walker reads the flags in `/proc/*/fdinfo` when it meets a file of over 128 KiB that is newer than its last look there, so at most every 10 s.

**Not traced.** Five torn copies in [one early run under load](../../torn-copies.md) were not replayed.

**Tests.** `OldStamps.*`, `Growing.AFileThatHasGrownGetsThePauseThatItsSourceAsksFor`.
