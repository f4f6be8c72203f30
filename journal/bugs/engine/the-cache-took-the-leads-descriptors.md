# The cache's links took the descriptors that the lead needed

**Found by** a trial of the faster system at its limits, before it was released. On S3, 128 jobs with 256 descriptors each never ended a night of 5,000 changes, in 3 runs of 3. One had 17 leads in 60 s. On a directory, which has no cache, the night took 3 to 6 s.

**Cause.** Each job dialled up to 64 homes, and a home took a link from every job. A lead that was a home needed 2N + 64 descriptors in place of N. It could then open neither its ledger nor a member's link, and each successor met the same.

**Fix.** A process that has come to half of its limit gives up all links of the cache, in both directions, and makes no new ones. Its walkers then read through the job alone, and the others pass it over. The test for that is one `fcntl`: the kernel gives out the lowest free number, so the middle one is open only if half have been.

| Option | Why not |
|---|---|
| A fixed share of the limit for the cache | A lead of 1,000 jobs under a limit of 1,024 has nothing to spare. |
| Refuse new links, and keep the old | Jobs that join late would find the lead full. |
| Count the open descriptors | It takes a listing of `/proc` each time. |

**Cost.** Two system calls for each message of a home. With too few descriptors a night reads more from the store.

**Test.** `RunCache.JobsThatRunShortOfDescriptorsGiveUpTheirLinks`. The trial's night now ends in 1 to 2 s, in 3 runs of 3.
