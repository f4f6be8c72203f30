# The judge found files with two names behind a frozen server

**Found by** a trial on simfs under churn, in which a metadata server fell silent during a night. `simfs judge` called 10 to 17 files `doubled` in a snapshot that was not `complete`. The next nights were right.

**Traced** with 20,000 files on four metadata servers, 1,000 changes a second, and one server stopped half a second or a second into the night:

| The server | Nights | `doubled` | `excuse` |
|---|---|---|---|
| Is killed | 5 | 0 | 0 |
| Is frozen, and thawed after the night | 2 | 38 and 8 | 1,420 and 714 |
| Is frozen, and killed and started after the night | 3 | 0 | 1, 0 and 0 |
| Is frozen and thawed, with the fix | 4 | 0 | 0 |

The backups of the last three rows meet the same. Only the judge knows more.

**Cause.** A file has got a new name, and its old one lies on the silent server. Nothing tells a move from a new link, so it keeps both, and is listed. The judge allows that behind an error which it believes, and it believed only in a server that had started again. So it rejected every error of that night, and then these names.

**Fix.** A server of simfs that wakes after over 2 s journals that it was down, as one does that starts. Sheaf has not changed: to drop the old name could lose a link, and no such snapshot is `complete`.

**Wrong guess.** That it was [a pending file with no count](../short-nights/a-pending-file-with-no-count.md). That needs a second night without a log.

**Cost.** Two wake-ups a second in each server.

**Not traced.** At 5,000 changes a second with a killed server, the judge still rejected 4 to 58 lines of `sheaf skipped` in five of five short nights. Those that were looked at were failed lookups listed as `name~id` in the root, which it does not know, and `busy` files in a night that had lost its log. It found nothing lost or doubled.

**Test.** `test_the_judge_knows_of_a_server_that_stood_still`.
