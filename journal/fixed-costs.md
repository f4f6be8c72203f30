# A run's fixed costs

**The problem.** A night with no change took 3.5 s at 20 ms a request, nearly all of it in 144 round trips that followed each other: about 50 before the first task, 9 for each stage, and 65 after the last. It listed `snapshots/` ten times and `ledgers/` six, and read the last manifest four times. Each object of a few hundred bytes was an upload of three requests.

The figures are from 100,000 tiny files on simfs, MinIO behind a relay that adds 20 ms, and etcd at 1 ms. The machine was crowded, so go by the round trips.
