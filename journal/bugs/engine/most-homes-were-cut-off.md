# One machine that lost its way to S3 slowed the whole backup

**Found by** a trial of nights on several machines under faults, before the cache was released. The driver had one job, and a joiner three. With the joiner's packets to S3 dropped, a rescan of 3 million files took 50 and 114 s. With the joiner killed it took 10 and 14.

**Cause.** A job tried a read itself only if a home lagged behind the *median* home. Once most homes were cut off, the median was one of them, so the sound job went on sending them three quarters of its reads.

**Fix.** A home is compared with the quickest other one, which may be the job itself. The job's own trial still decides.

| Reference, on the virtual clock | 3 of 4 homes cut off | Reads of a store that is slow for all, with 4, 8 and 32 jobs (240 pages) |
|---|---|---|
| The median | 328 s | 240–259, 242–259, 304 |
| None, only the trial | Under 10 s | 289 with 4 jobs: a trial passes the home's queue, so sound homes were given up |
| The quickest | Under 10 s | 243–261, 262–271, 304 |

That passed its test, but the trial still took 37 s for 13. A home that was given up came back after its rest, and held reads for 2 s again. So a home that has met an outage now refuses at once, until one fetch of its own has succeeded. The trial then took 25 s for 21, on a crowded machine.

**Cost.** Up to two trial reads more for each job, when the store slows down.

**Tests.** `RunCache.HomesThatAreCutOff*` and `RunCache.AHomeThatHasMetAnOutage*`.
