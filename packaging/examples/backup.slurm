#!/bin/bash
#SBATCH --job-name=sheaf
#SBATCH --nodes=16
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=08:00:00
#SBATCH --time-min=00:30:00
#SBATCH --no-kill
#SBATCH --signal=B:TERM@60
#
# usage: SHEAF_CONFIG=/etc/sheaf/NAME.toml sbatch backup.slurm
# The first node drives the run and the others join it. The backup publishes what it has three minutes before the job's
# time ends, whatever stop-at the configuration has. To end by a time of day, give sbatch --deadline=06:00.
set -u
if ((SLURM_JOB_NUM_NODES > 1)); then
  others=$((SLURM_JOB_NUM_NODES - 1))
  srun --quiet --nodes=$others --ntasks=$others --exclude="$SLURMD_NODENAME" --cpu-bind=none --no-kill \
    --kill-on-bad-exit=0 sheaf join --wait &
fi
end=$(SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$SLURM_JOB_ID" --format=%e)
# A job without a time limit has no end.
[[ $end =~ ^[0-9]+$ ]] && set -- --stop-at "$((end - $(date +%s) - 180))s" "$@"
exec sheaf backup --start-at now "$@"
