# A key that is written twice on MinIO

**Found.** A tester of stores killed one member of six (`EC:2`) after it had stored a bundle and before it answered.
Sheaf repeated the PUT, and the snapshot restored. With the member back, the bundle answered 404 at every endpoint. A
crash of all members under load lost 26 of 188 repeated writes, in backups, prunes and copies alike.

**Cause.** While a member is down MinIO raises the parity of new objects. The member brings the first version back, and
MinIO cannot choose between two layouts.

**Fix.** Every object that is not empty is written as a multipart upload, whose layout is fixed when it begins. However
often its requests arrive, they make one version. If the completion stays undecided the key is spent (`WriteBlocked`),
and the work is done again under new keys. Only `config`, twins and repaired pairs have fixed names, and each has its
partner. Commands, which have no other key to turn to, now wait out a store that holds a write, so the fixture no longer
warms SeaweedFS up.

**What did not work, and what is left.** Measured on six members, with one killed between two writes of 1 MiB: a plain
PUT lost 11 of 12; a read first, `If-None-Match`, or a DELETE first each lost 12 of 12, since a partial first write
reads as 404; completing the same upload again lost 0 of 36. Sending once and then taking a new key is not enough
either, because libcurl and load balancers send again by themselves.

**Cost.** Three requests for each small object in place of one; not timed. Killed jobs leave more unfinished uploads.

**Tests.** `test_no_key_is_written_twice_when_answers_are_lost` and
`test_a_command_waits_for_a_store_that_holds_its_write`.

**Later.** What a run can store under any key [risks one PUT](../../fixed-costs.md#one-put), where no balancer hides the server.
