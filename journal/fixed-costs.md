# A run's fixed costs

**The problem.** A night with no change took 3.5 s at 20 ms a request, nearly all of it in 144 round trips that followed each other: about 50 before the first task, 9 for each stage, and 65 after the last. It listed `snapshots/` ten times and `ledgers/` six, and read the last manifest four times. Each object of a few hundred bytes was an upload of three requests.

The figures are from 100,000 tiny files on simfs, MinIO behind a relay that adds 20 ms, and etcd at 1 ms. The machine was crowded, so go by the round trips.

| Change, each on top of the last | Round trips in a row | Seconds | Requests that write |
|---|---|---|---|
| 0.6.0 | 143 | 3.55 | 60 |
| One PUT for a run's states; small plans and checkpoints travel in messages | 127 | 3.27 | 38 |
| Opening and concluding ask side by side and once; the lead's first resume point is stored beside the first stage | 95 | 2.4 to 2.7 | 38 |
| A segment and its twin are looked for side by side | 92 | 2.51 | 38 |

That is 0.71 of 0.6.0's time, and the goal was 0.5. A night with 100 changes takes 3.7 s for 4.9. About 15 of the 92 are the rolling rescan's reads. With that beside the night, it is 85 round trips and 0.68. With the window and the errands' final form it was 85 and 0.74: 2.89 s for 3.90, as medians of five nights.

## One PUT

MinIO can [lose a key that is written twice](bugs/stores/one-version-of-a-key.md), so everything was an upload. A plan, a checkpoint, a resume point and a history can take any key. They now risk one PUT that is never sent again.

- The first design kept the rule for completions, which are repeated after `SlowDown`. That is wrong for a PUT: MinIO also says so when it has written to too few drives. Any answer but success spends the key.
- To give PUTs their own handling of full stores, lost folders and throttling would have doubled that code. After one doubt the process simply goes back to uploads for five minutes, and the writer tries a new key at once.
- A balancer may repeat a PUT by itself, as nginx does by default. It also replaces the `Server` header, so only a server that calls itself MinIO gets PUTs. SeaweedFS was not tried, and keeps uploads.
- A run's parameters stay an upload. No resume point can make up for their loss.

## A stage: three round trips for nine

A stage put its plan and shards (3), asked for the last plan (1), read the new ones (1), put a checkpoint (3), and read that (1). The reads are gone, since the messages bring copies. The lead sends at most 4 MiB of plans for a stage, so with 1,000 jobs they come from the store as before. The question for the last plan stays after the put: a prune on a full store fences a run by deleting its plans.

## Small stages stay with one walker

Ranking, arbitration, guard and tidying often have one task each, and climb the same upper directories, a round trip for each level. But each stage went to the job whose commits had lately been quickest, which is the one that has rested, and there to the next walker in turn.
So each began with a cold cache. Jobs within 256 ms of each other now keep their order, and walkers take turns only within a shard. With 2 million files the last three of those stages made 178 reads for 323 and 293, and took 1.2 s for 1.8 and 1.7.

## Opening and concluding

`askAtOnce` runs reads together, and throws the failure of the first in its list, so each error message is the one that it was.

- The gate reads the config, the snapshots, the ledger's notes and the resume points at once. Ballots are still listed after the runs are read.
- The command then goes by the ledger's head, since the lead checks that against the store again.
- The lead's first resume point took 15 round trips before any task. The command has stored one already, so the lead now only reads that, and adds its own beside the stage. At first the command wrote its caps and deadline only after its point, so a ledger that was lost early took the deadline with it. It now writes them before, and the lead stores its own point first if the ledger has other terms than the command's point, as when a run is resumed before its first stage. On a directory it always comes first: it is quick there, and beside the stages its requests were counted for whichever of them it met, which made a test of those counts fail at times.
- The order of publishing is as it was: the call, the ballot, a listing, the checks, the vote, a listing. Only the three checks run together. The fence is still looked for after the manifest is stored.
- That a key is absent took a HEAD, a GET and a listing. The last two now go together.

**What is left.** The manifest and the entry are two uploads each, one after the other (12). Their twins could send their parts early, and only complete in order, which would save 4. The ballots take 9, and cleaning up 12. None of that was built.

## The guard's second

[The first cut waits](true-rights-and-one-guard.md#the-first-second) until the backup is a second old. That was counted from the lead's first plan. Whatever is written after the command has started is written during the run, so it now counts from there, unless more than 3 s lie between the two, which may be a difference of clocks. At 20 ms that hides 0.6 s: the night with 100 changes went from 4.3 s to 3.7. On a local store a night of 10 files went from 1.24 s to 1.10, where 0.6.0 took 0.28. A night with many changes may now [cut at once](wake-ups-and-idle-cores.md#the-guards-second).

## Delayed acknowledgements

Ceph's gateway sends a body only once its head is acknowledged, and Linux delays that by 40 ms. `TCP_QUICKACK` does not last, so it is set before each wait. Without it, 136 of the 176 answers in `test_the_head_of_an_answer_is_acknowledged_at_once` waited.

## Many jobs, little work

3 million tiny files into MinIO, on four crowded cores. A run was guessed to take six times as long there as on 32, so the checkpoint interval and the time for a steal were stretched by as much. `./dev bench requests` itself needs the idle machine, where two runs of the final rules gave 2.00 and 2.16: 4,970 requests for 2,390.

| | Requests | Steals in the walk | Over 8 walkers' 1,928 |
|---|---|---|---|
| 256 walkers | 8,455 | 142 | 4.4 |
| A task checks 4,096 packs, not 256: 980 fewer probes of bundles. The two were run together. | | | |
| And a stage earns its steals: 4 and one for each job, and one more for each job every 4 s | 4,971 | 69 | 2.6 |
| Or 8, and one for each job every 2 s | 4,977 | 64 | 2.6 |

The rule that was kept lies between the two: 16, one for every second job, and one for each job every 4 s. With 32 jobs it is about the first, and it leaves a machine of four jobs more. Behind a proxy that hides MinIO's name the ratio is 2.7. Steals are earned by time, so a starved run gains little: with the 4 s as they are, a walk of 44 s on those four cores made 211 steals, and 4.4 times the requests.

The first guess was to deal a stage to few jobs by its input's bytes. But the stages after the walk already got few jobs, by their tasks. Most requests came from the walk's last moments, when every idle job stole a crumb and sealed four segments for it. And an input's bytes say little: two megabytes of changed ids are a whole night's calls to the source.

What is left above 8 walkers' count is two segments from each walker, a second merge pass for those, and the sums, where each walker seems to read all the small inputs.

## A local backup

100,000 files and 1.5 GB on a tmpfs take 8 s of CPU: zstd 40%, and the kernel 29%. A tenth is the [look for shared mappings](torn-copies.md), and about 7% is reading and hashing each file again. Both are what keeps copies from a tmpfs whole, and they stay. `strace` showed no timer that the run waits for. Each process spends 13 ms on loading its libraries, and the password takes 90 ms.

**It has not become faster.** On 32 idle cores, in turn with 184e464, three runs each:

| Seconds | 184e464 | fca3863f | Ratio of the medians |
|---|---|---|---|
| That local backup | 0.91 to 1.01 | 1.42 to 1.54 | 1.55, where the aim was 1.2 |
| A full run of 12 million tiny files | 11.8 to 12.7 | 14.6 to 15.2 | 1.22 |
| A night with 1% changed | 1.21 to 1.40 | 2.16 to 2.22 | 1.78 |
| A night with 10% changed | 5.0 to 5.4 | 5.5 to 5.9 | 1.14 |
| A restore of a million files into simfs | 3.2 | 14.9 to 17.6 | 4.8 |

On four cores the local backup's CPU time was 1.0 to 1.2 of 0.2.0's. Most of its half second was [idle time](wake-ups-and-idle-cores.md#rounds-on-a-local-filesystem). The night includes the guard's second. For the restore, single runs of 200,000 files on four crowded cores gave 4.7 s with 0.2.0, 11.2 with 0.6.0, 12.2 with `--greedy`, and 16.8 by default.
