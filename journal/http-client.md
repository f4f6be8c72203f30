# Driving libcurl

## Threads or the fibers' own thread

A job daemon uploads all that its walkers read. Two ways were built and run against one MinIO on loopback, with its
data in tmpfs: 1 GiB in objects of 16 MiB, 16 at a time, two runs each, on a shared 32-core machine.

| MiB/s | Put | Get | Put, TLS | Get, TLS | CPU for a 4 KiB read |
|---|---|---|---|---|---|
| On the fibers' thread, woken by epoll | 2,338 to 2,511 | 841 to 950 | 732 to 777 | 344 to 604 | 101 to 136 µs |
| On pool threads | 2,418 to 3,718 | 4,109 to 4,369 | 4,217 to 4,613 | 4,840 to 5,138 | 277 to 340 µs |

One thread is cheaper for small reads, but caps a job below one fast link as soon as there is TLS, and delays its
heartbeats. The pool won. The loser was a two-line change (wait for the socket in `pump`, and call it without
`offload`), and was not committed.

`curl_easy_perform` on a pool thread can't be cancelled. So each request has a multi handle of its own, and goes to the
pool for 50 ms at a time; between slices its fiber can be cancelled, and decides about stalls without any locking.

## Slow or dead

A short timeout repeats slow uploads and feeds an overload. A long one makes every request pay for a dead server. So a
quiet request starts a cheap probe of its endpoint, and leaves only if that is unanswered too.

The first version gave the probe a fixed 0.8 s, and then moved every quiet request. It passed all tests on loopback.
On 18 machines with an overloaded six-server MinIO, probes were slow too: requests went from server to server, ran out
of patience, and healthy jobs lost their shards. Now the silence that counts is four times the longest delay lately
seen, and doubles with each move; a request gives up early only if no request at all is being answered; and a process
has 32 in flight, not 64. With six endpoints that each take 2 s, a test allows one repeated upload in all. The new rule
has not been measured on that cluster. A server that answers probes and sits on requests is [another case](lost-store-member.md).

## Two answers of MinIO that are not true

We had taken every 403 and 404 for final.

- **`AccessDenied` to a sound write.** The contract test of writes beside removals failed once in CI. MinIO keeps prefixes as folders, a removal takes
  the empty ones along, and a known race then fails a write that had just made its folder. That this was the cause is inferred from its source; it was not
  reproduced. Such a write is now repeated eight times (a97cc35), but only by a process that the store has served, so wrong credentials still fail at once.
- **`NoSuchKey` for an acknowledged object,** for 10 to 15 s after all members restart, from those that see too few peers. A resumed run advised giving itself
  up, in two trials of two. A read now asks every endpoint that is well before it believes a 404 (2a8946f), and both trials pass. A load balancer hides
  the members, so a job also waits 30 s for a missing checkpoint. A listing can lack a new object in the same window: see [short listings](short-listings.md).

## libcurl 7.88

- It signs query parameters in the order given, so they are written sorted, and `delete` as `delete=`.
- The usual way to turn off `100 Continue`, an empty `Expect:` header, is signed and then not sent: every upload got
  403. Large uploads now pay that round trip, with the wait capped at 100 ms.
