# The full-size runs of 0.5.0

## The questions

One machine has run 300 million files, and 10 million under churn into MinIO, with the judge agreeing. There the source, the store and Sheaf share
cores and no network lies between them, and its disk holds a quarter of the brief's tree. That leaves four questions.

1. Does the brief's tree of 1.2 billion files, under churn and with a machine destroyed halfway, cost no more than 0.2.0's 74 core-hours, 26 of them Sheaf's own?
   Lists of segments, twins, the guard and the projects' sums are all new since then, and each could have a serial part that shows only at that size.
2. What does the next night cost with its rolling rescan, and with a data server down for part of it?
3. Do real file sizes gain from 8 machines over 2, in a backup and in a restore?
4. Which stage breaks first?

The fewest machines follow from the disks. The repository and its scratch need about 400 GB with parity, which is 24 machines with 32 GiB each.
The store is idle in the walk and the source in the merges, so the same machines also run simfs and etcd. Jobs get 11 of 4 cores, since each machine's packets pass through one thread.
