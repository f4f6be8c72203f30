# A lost member of MinIO

**The problem.** In the [fault check](fault-check.md), destroying one of six MinIO machines stopped all work for 40 to 46 s, without
a warning. `bench/lost_member.py` does the same in network namespaces, by dropping packets. There it took 12 to 30 s; the rest was not reproduced.

## Whose time it is

From the source of RELEASE.2025-01-20, and a trace of our own requests:

| Wait | Where | Length |
|---|---|---|
| A write waits for every drive that its member takes to be online. It gives a peer up when a pong is over 20 s old, and looks every 10 s; or sooner, when a send blocks for 4 s. | `internal/grid/connection.go` | 13 to 28 s in the trace, and different for each member |
| A write too large to be inlined also dials the peer | `internal/rest/client.go` | 10 s, once |
| One large write that began just after the cut | Not found; probably a connection that was kept open | 30 s |
| **Ours:** a checkpoint needs all uploads, so it waited for the *last* member to recover | `HttpService` | Up to 12 s more |

We had suspected requests to the dead endpoint. Those moved after 1.3 to 2.4 s, as designed. The trouble was with the living members: they answer
the probe, a read of a missing key, while they sit on writes. So they counted as well, a request stayed for 30 s and more, and nothing
failed that could have given a warning.

## Options

| | Verdict |
|---|---|
| A probe that writes | Not built. Readers may have no right to, and it would not tell a stuck request on a member that has recovered. |
| A shorter limit on silence | Not built. It [fed an overload](http-client.md#slow-or-dead) before. |
| A second copy beside the first | Not built. The first may hold the object's lock. |
| **Send it again once it is overtaken:** a later request of about its size was answered in under a quarter of its silence | Kept (e723023). In an overload nothing is answered promptly, so nothing moves. |

Seconds from the cut, with the cut 6, 9, 12 and 20 s into the backup; one run each, four at a time, at a load of 16 to 31 on 32 shared cores:

| | MinIO's first write of 4 MiB | Sheaf's next checkpoint | The next longest gap |
|---|---|---|---|
| bc42d92 | 11.9, 17.9, 15.9, 18.0 | 12.0, 27.9, 27.2, 29.6 | 11.9, 2.0, 2.0, 2.0 |
| With the rule | 13.1, 17.9, 16.9, 18.9 | 11.9, 18.1, 19.2, 19.8 | 3.3, 4.1, 8.3, 3.2 |
| bc42d92, `MINIO_CONN_USER_TIMEOUT=5s` | 6.2, 6.5, 6.2, 6.3 | 8.2, 7.9, 8.3, 7.6 | 2.0 in all |
| The rule and that setting | 6.4, 6.3, 6.3, 6.0 | 8.5, 6.7, 6.8, 7.1 | 2.0 in all |

Until the last member recovers, new uploads still go to stuck ones and move after 3 s, which is the second gap. The setting does most: it
ends the dead sockets and the dial together, on every member at once.

The first version of the benchmark wrote one byte. That is inlined and needs no dial, so it could put 10 s of MinIO's time down to us: one run with
the rule showed 18.8 against 29.6 s, and was not traced.

## The stalls of 91 and 112 s: locks that outlive their member

On separate machines a destroyed member stopped a backup for up to two minutes while the store served other runs. The guess was MinIO's
locks, which it keeps for a minute after their last refresh and sweeps once a minute. `bench/lost_member.py --locks` tests that with no Sheaf in it: curl
writes 64 objects at a time through one member, the member is lost, and curl repeats the unanswered writes through another.

| How the member is lost | The same keys | New keys |
|---|---|---|
| Its links are cut, one after another | 6.2 to 7.6 s | 6.7 to 7.7 s |
| It is stopped at one instant, and then cut off | 23 keys 10.9 s; **41 keys 115 to 119 s** | 10.8 to 10.9 s |

One run each, at a load of 45 to 65 on 32 shared cores. The first row is why the benchmark had never shown it: the member lost its client first, and had
time to release its locks. So the wait is the server's, it belongs to single keys, and no repeat under the same key can shorten it. The rule for
overtaken requests could not help, as it only chose another endpoint.

But Sheaf's keys are random, so the wait can be walked around. A write that stands still for 15 s at a store that answers throws `WriteBlocked`. A job then
drops what it has not committed, as after a lost upload, and does that work again under new keys. To everyone else it is an ordinary outage. The limit
doubles with each such event, so a store whose writes all take longer is not starved. `tests/system/stores/test_slow_store.py` holds one key for ever, of contents,
a checkpoint or a stage: each backup took 20 to 23 s, where it would not have ended.
