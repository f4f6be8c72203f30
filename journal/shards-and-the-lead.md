# Shards, takeover and the lead

**The problem.** No task may be owned twice or by nobody, whatever pauses or is cut off. Each ledger write is a sync, or
a round of consensus, and a night has a dozen stages, so every write that is not needed shows in a quiet night's time.

| Question | Tried on paper | Chosen, and why |
|---|---|---|
| How does a job claim a shard? | A swap before it starts | **No claim.** Its first checkpoint is the claim. Two jobs may start on one shard, and one loses its 2 s of work. That saves a write in every stage and every steal. |
| In which order is a checkpoint written? | Packs, then segments, then the checkpoint object | **All at once, then the swap.** Nothing refers to any of them before the swap. |
| Who takes over when all jobs are busy? | A job holds several shards; or absorbs one into its own | **The lead fences it at once, and the next idle job gets it.** No capacity is idle meanwhile. Several shards in one job would mix their rows in one segment; absorbing needs two keys to change together. A [stand-in](slow-and-lost-jobs.md#a-lost-job) was added later. |
| How does the lead learn of progress? | Polling the ledger | **Jobs tell it.** A lost message is healed when a shard that nobody holds is read again, just before it is fenced. |
| When is the lead replaced? | When a job cannot reach it | **When its key stands still,** or when it has nobody and the job has tried for 5 s. With the first rule, one job behind a firewall would depose every lead. A former lead does not strike back, or two jobs that cannot see each other would take turns. |

The engine alone passed the simulator's first 10,000 seeds unchanged.

**What went wrong.**

- `--stop-at` left joined machines running. The order went out with each job's next heartbeat, up to 500 ms later, and
  the lead had left after 300 ms. It now goes out at once. A test of `--stop-at` on joined machines found it.
- A job that cannot commit is fenced after a second, if a healthy job exists. On an overloaded MinIO the S3 client took
  0.6 s of silence for an outage, and a 100-million-file run had 25 needless takeovers in 300 s. The fault was the client's
  idea of an outage; the rule stayed.

**Blame for a dying walker.** A crash counts 5 and a kill 1; at 10 the next walker runs one task at a time, and at 10
more a task is halved. A kill counts at all because of the out-of-memory killer. It counts little because a person
killing walkers at random must never turn a readable file into an error. A stuck walker counts nothing.
