# Features that 0.8.0 leaves out

**The problem.** The work after 0.7.0 mixed fixes with features for running a site. Trials of 0.7.0 then showed about thirty bugs, a third of them losses, so 0.8.0 became a release of fixes alone. Each feature would have been one more thing to test against those fixes, and one more stored field to keep for good.

One commit takes them out: "Take out the features for running a site" (`git log --grep` finds it). Reverting it brings them back with their tests and pages.

| Taken out | Its design |
|---|---|
| `stats`, `set capacity`, the `store_*` metrics and their alert; the stored `PruneRecord` and `NightRecord` | [Counting space](counting-space.md) |
| `status --check`, and `report` without a snapshot | [One morning command](one-morning-command.md) |
| The alarm for mass change, and fields 19 to 21 of a project's row | [Mass changes](mass-changes.md) |
| `restore --delete`, and `diff SNAPSHOT:PATH` | [Removing extras](removing-extras.md) |
| `start-at`, `retired`, and the Slurm script's deadline | [The start of a night](the-start-of-a-night.md) |
| The units for the morning check, `join`, `metrics` and `mount` | [A month by the manual](a-month-by-the-manual.md) |
| `yesterday` as a snapshot's name, and `limit --default-pace` | None. They were small, but 0.7.0 lacks them and no fix needs them. |

No release has stored those fields. A revert must give them new numbers if theirs have been taken since.

**What stays, since it mends a fault.**

- `status` names every error that has stopped a backup, and a full store.
- A backup that starts just after its `--stop-at` says until when it may run. Waiting for the evening needs to know when the evening begins, which is the setting that went. Stopping at once would lose the night of a site that starts by day on purpose.
- `SHEAF_TRACE` is the only new variable. [The table of where the time goes](where-the-time-goes.md) is measured with it.
- The example `minio_watchdog.sh`, without which one frozen member of MinIO stalls a night.

The storms still roll targets back, with `--overwrite` alone. Their checker now demands that every name which the snapshot lacks stays.
