#!/bin/bash
#SBATCH --job-name=sheaf
#SBATCH --nodes=16
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=08:00:00
#SBATCH --no-kill
#SBATCH --signal=B:TERM@60
#
# usage: SHEAF_CONFIG=/etc/sheaf/NAME.toml sbatch backup.slurm
# The first node drives the run and the others join it. If time runs out the exit code is 4, and the
# same script resumes the run.
set -u
if ((SLURM_JOB_NUM_NODES > 1)); then
  others=$((SLURM_JOB_NUM_NODES - 1))
  srun --quiet --nodes=$others --ntasks=$others --exclude="$SLURMD_NODENAME" --cpu-bind=none --no-kill \
    --kill-on-bad-exit=0 sheaf join --wait &
fi
exec sheaf backup
