# Out of process ids or descriptors

**The problem.** A rehearsal of the [fault check](fault-check.md) used up the machine's process ids, and `join` aborted. We ran
`join --jobs 4 --walkers 4` as a user of its own under `prlimit`, on 30,000 files, once for each limit:

| Limit | bc42d92 | Now |
|---|---|---|
| 1 or 2 processes | "Resource temporarily unavailable", exit 1 | Names the limit, exit 4 |
| 5, 8, 12, 20, 30 | Aborted | Finished the run |
| 60 | As with 1 | Finished the run |
| 8 descriptors | "Too many open files", exit 1 | Names the limit, exit 4 |
| 32 | Finished the run | Names the limit, exit 4 |
| 48 | Finished the run | Finished the run |

The abort came from a destructor that started a thread to reap a child. Behind it, one job that could not start ended all others.

## Choices

- **A job starts a walker before it joins the run.** Otherwise it would be dealt a shard, and hold it until a rival took it.
- **Jobs that do not fit rest, and the last one decides.** If all tried again together, they could fill the limit with daemons that have no
  walkers. Each that leaves makes room for another's.
- **A lack of descriptors is "try again",** like a server out of reach. By reading the code, a walker would have listed the file as unreadable, or
  failed to restore it; the test met the shortage in a read of the store first, which ended the command. Several callers took a failed `open` as an answer about the
  object, so it is thrown where the descriptor is wrapped, before any of them can.
- **Trying again needs a descriptor to come free.** A daemon whose walkers' sockets filled its limit would wait for ever, so a process keeps 32
  to spare. That refuses limits of about 24 to 40, under which a small run used to get through.

The first test crashed every job for another reason: root had opened the run with a change log, and the user who joined it had none.
That now fails with a message.
