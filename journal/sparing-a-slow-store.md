# Sparing a slow store

**The problem.** With 1,024 jobs on 64 machines, three of twelve MinIO members died with their memory full. With 128 jobs of 8 walkers, 59,000 of
117,000 GETs were probes. Everything that the client did about a slow server added to its load:

- A request that was quiet for 0.4 s started a probe, again every 0.4 s, from each process. All probes asked for one key, which lies on one set of four members.
- A refusal was tried at once on every other endpoint, and then again after at most a second.
- When the client gave up, its caller repeated the call, and that counted as a first attempt.
- Each process kept 32 requests in flight, however many processes there were.

## Options

| | Verdict |
|---|---|
| The lead deals out requests, as it does the source's caps | Not built. Readers, upkeep and other runs have no common lead, and a run without one could not even elect it. |
| Divide the 32 by the number of jobs | Not built. It starves a large store and still floods a small one. Only the answers tell which it is. |
| Longer timeouts and backoff alone | Not built. They bound each request's repeats, and not their sum. |
| **One budget, and a window, in each process** | Kept |

**The budget** holds 10 tokens. It gains one a second, a fifth for each prompt answer, and a whole one when a repeat is answered promptly, so failing over from
one dead endpoint pays for itself and an overload does not. While no endpoint is well, first attempts pay too. A refused connection is free, since no server felt it.
**The window** halves, down to 2, on a refusal or on an answer that took over 2 s and four times the least delay seen. It grows by a quarter with each other answer.

## Measured

`tests/system/stores/test_slow_store.py`: one process writes 1,100 objects through four endpoints. These are counts, one run each.

| The store | | 0.2.0 | Now |
|---|---|---|---|
| Says `SlowDown` to everything for 3 s | Requests meanwhile | 267 | 44, of which 32 were first attempts |
| Takes 0.2 s for each request in it, for 15 s | Probes | 47 | 15 |
| | Uploads sent again | 31 | 0 |
| | Requests in it at the end | 60, and still rising | 8 |
| | Outcome | Gave up | Finished |

## What went wrong on the way

With one budget, probes of the endpoints that had refused took every token as it came, and the repeats behind them ran out of patience two seconds after
the store had recovered. A probe now leaves the last token to a repeat, which tells as much.

It has not been run on the 64 machines.
