# The main job at full size, with a cache and fewer stages

## The questions

[The benchmark](a-benchmark-with-a-network.md) has one job, and its network costs no CPU. So these need separate machines.

1. Does it tell the truth about the new code? The cache between jobs, the merges in the jobs and the dealing of small stages only show with many jobs. A quarter of the full site, with 100 million files, can say.
2. How far from their floors are the brief's full run and night now, with default settings throughout? They took 3.2 and 7.1 floors. Only the full site can say.
