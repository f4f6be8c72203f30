# MinIO denies objects that it has, while a member is down

**Found by** a tester of the core, on a real MinIO of three members.

**How it showed.** One member was down, came back, and later another was down. `prune` deleted a kept snapshot's manifest, an open backup was discarded, and `hold` listed no hold.

**Cause.** What was written in the first outage has too few shards in the second. Every member then answers 404, and lists the key. Sheaf believed a 404 that all hosts gave.

**Fix.** The S3 reader believes it only if the listing lacks the key too. Otherwise the object is treated like one whose reads fail: it is waited for, and is damaged only if the server shows all its drives up. That covers every caller.
Distrusting each 404 while a drive is away was rejected, since Sheaf asks for absent keys all the time, and one dead disk would stop all work.

**Cost.** One small listing for each 404.

**Tests.** `test_an_object_that_is_listed_and_denied_is_waited_for`. Of the tester's scenes on three members, the one with the manifest could not be set up again, since MinIO healed it first. The others pass.
