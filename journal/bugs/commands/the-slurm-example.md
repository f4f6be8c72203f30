# The Slurm example on a real Slurm

`packaging/examples/backup.slurm` was tried on Debian 12's Slurm, with three `slurmd` on one machine, a directory repository and a simfs of 200,000 files.

With `--time=2` and a cap on requests, two nodes joined, and the job ended with exit code 4 before its limit. The same script resumed the run, which ended `complete`, and the judge passed the snapshot.
A lost node was not tried there.
