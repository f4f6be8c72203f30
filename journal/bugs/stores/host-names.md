# A name server that was down, or a stale host name, ended every night

**Found by** testers of the core.

| Fault | It showed as | Cause |
|---|---|---|
| The first of two name servers is down, so each look-up takes 5 s | A backup hung for ever, in silence | A dial had 1 s, look-up included, and each dial looked up anew |
| The same | An etcd that was given by name was "unreachable" | The request's limit on silence ran during libcurl's look-up, which was thrown away with the request |
| A stale line in `/etc/hosts`, or Debian's `127.0.1.1` | A hang, or a cluster whose other machines idled | The lead advertised its name if that resolved to anything at all |
| One `--listen HOST:PORT` for all commands | A restore beside a backup failed with "Address already in use" | Each job had exactly one port |

**Fix.** `base/host_names` remembers each name for the process. A look-up runs on a thread of its own and outlives whoever gave up on it, and later
ones happen behind the scenes. Dials use it, and libcurl is handed its answers. An HTTP service waits for its endpoints' first look-ups before its
clocks start, but only half a second more once one name is known, so a name that never resolves still holds up no other endpoint.

The lead advertises its name only if that leads to one of its own addresses. Otherwise it gives every address and then the name, and the others try
each in turn. A job that keeps failing says so. A lead whose port is taken tries the next 64.

**What lost.** Longer limits would have slowed every takeover. Advertising only the first address would have broken sites where the name is right
everywhere but on the machine itself, and the first interface is a bridge for containers. Letting a lead count as alone while only its own machine
has reached it would let two machines that cannot reach each other oust each other for ever; they get the warning instead.

**Cost.** A changed address is used one request later. With a name server down, each process waits for its timeout once.

**Tests:** `tests/system/stores/test_host_names.py`.
