# On Lustre 2.18, a reader that lags ended all nights from the log

**Found by** reading `mdd_changelog_clear_cb`, and confirmed on a mock. No real 2.18 was run.

**Cause.** No client before 2.18 can ask whether a changelog user is registered. Sheaf cleared just below the log's oldest record, and took ENOENT for "no". While another reader lags, that index is below the user's own. Servers up to 2.17 answer EINVAL then, and 2.18 answers ENOENT (LU-20351). So each night was a rescan without the log's proof.

**Fix.** After ENOENT, the probe tries the index before the one that Sheaf has durably consumed, and then that one. The first lets go only of what a finished night would. The second is reached only if the user's own index is no lower, as for a user who has never cleared, so it lets go of nothing. What is consumed is the run's opening, or the end of its copies of the log. The log cannot know either, so `ChangeLog::hasReader` is told.

| Other options | Why not |
|---|---|
| `OBD_IOC_CHANGELOG_FILTER`, which looks a user up | Only 2.18's clients have it, so the probe is needed anyway. It has also answered ENOENT for users without a mask (LU-20647). |
| To probe with the cut that the caller knows | A later cut of a run is not durable. If the run is aborted, the next night needs the records before it. |
| To check only when a run opens | The logged kinds follow the users' masks, so a user who is dropped in mid-run can take kinds of record along |

**Tests.** The two of `tests/catchup/lustre_test.cpp` with a reader that lags.
