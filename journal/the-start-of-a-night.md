# The start of a night, and the end of a source

**The problem.** The timer catches up after a reboot. A machine that came back at 06:05 started a backup whose `stop-at` of 06:00 was a day away, without a word.

| Option | Why not, or why |
|---|---|
| Refuse outside the window | A site whose timer is a little early loses every night |
| Wait for the start (chosen) | No night is lost. A unit that is ordered after the backup waits too. |
| Let a span such as `3h` end the window | With a start at 18:00, the timer at 22:00 would always be too late. So only a time of day ends a night. |
| `--start-at 22:00` in the unit's command | It would overrule the configuration, and delay a timer that was moved to 20:00 as the manual shows. So the unit gives a default, and that is 18:00. |

Slurm's script asks `squeue` for the job's end. That overrules a configured `stop-at`, since no option takes the earlier of two times. `sbatch --deadline` does the same job: Slurm's scheduler cuts the time limit to it. That was read in its source, and the script has run only against a stand-in for `squeue`.

**Retired sources.** A policy counts the periods that have a snapshot, and ages from the newest one, so that an outage expires nothing. A source without backups therefore kept its thirty dailies for ever. For a retired one, each whole period since its newest snapshot uses up one of a rule's count, and ages count from today. `keep-last` has no period, and stays as it is. Retirement is only a line of the configuration, so removing that line undoes it, and the repository has no new state.
