# Searches left out what is kept

**Found by** a tester of the helpdesk's commands, after `explain` had been mended alone.

| How it showed | Cause | Fix |
|---|---|---|
| `find --all` said that no snapshot has a file which a class keeps for ten years. `versions` left out its older versions. | Both looked at the source's own snapshots only. | They also search each extract whose snapshot has gone. |
| The day that `find --deleted` showed restored the next night. | It printed UTC. | It prints local time, as the others do. |
| `diff` and `versions` printed nothing once one small file was damaged. So did `find --all` for one old manifest. | The first error ended the command. | The pair is `unreadable`, or the snapshot is named. The rest is shown, with exit 3. |

The first fix of `versions` had only named the extracts' source, and only if nothing else had the path.
That hint would not do for `find --deleted`: within the extracts' own source, a file that all of them have is not deleted.
So the extracts follow the oldest snapshot in one search. A path that an old snapshot and a later extract both have is shown with that snapshot.

**Cost.** The first extract shares few segments with a whole snapshot, so that step reads about as much as a listing of both.

**Tests.** In `test_true_answers.py`, those on extracts, on the day that `versions` shows, and on a damaged version. Each was seen to fail before the fix.
