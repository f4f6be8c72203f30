# Caps that hold

**Found by** a tester of administration.

| How it showed | The cause | The fix |
|---|---|---|
| `--dry-run` ignored the caps and `--stop-at` | It opens no run, so no lead dealt it credit | It deals its own (`holdToLimits`) |
| A repeated `--greedy` undid `limit --no-greedy` | "Not given" and "true" were stored alike | What was asked for is stored as options |
| `limit` on a check said that a cap holds | Only sources and targets pay | It refuses for runs that have no caps |

**Tests.** `test_run_control.py`.
