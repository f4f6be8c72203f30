# A class lost months that it should keep for years

**Found by** testers of upkeep, of vaults and of an administrator's day, and by two readings of the code and the records. Each `forget` exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| A backup ended beside `forget`, and the month's last snapshot went without an extract | What was due and what went came from two listings | [One plan](../../one-plan-for-forget.md). Nothing goes while the plan has an extract to make. |
| The dry run said "keep" of an extract that then went | It left the due extracts out | The plan counts them, with their numbers of files |
| A repository made by `copy` never extracted what it had brought | Each snapshot that had arrived was passed over | Only the source's newest decides. Until the backups go on there, what is due stays. |
| `forget` without the configuration | Only that file knew the class | Backups and extracts note it among their options |
| One typed rule gave extracts the short retention | `[forget]` filled in the rest | Their class does |
| A mended class lost the month before | Today's patterns were applied to old snapshots | An extract also takes what has those ids, and what the patterns of its own time select |
| A young project left its class unnoticed | Only the last extract was asked | Every snapshot since is, and `--force` is remembered |
| The extract of a short night lacked a moved directory | It had no `~lost` | It has its projects' part, and the period keeps its last whole night too |

**What it costs.** `forget` reads the top directories of each snapshot since the last extract. A period that ends in a short night has two extracts. Where ids go by path, a deleted project stops `forget` once, since it may have been renamed.

**By name.** At first `forget ID` still removed a snapshot that owed an extract: a person had named it, and a damaged one must be able to go. That was a wrong guess about the person, who cannot see the debt. January's only snapshot went with exit code 0 and no warning, and a class of ten years had no January. Now that takes `--force`, by the classes that the newest manifest notes.

- Each rule of the class is asked by itself, and all named snapshots count as gone together. Another snapshot takes the place if it shares that rule's period, is not cut short where the named one was whole, and has no damage that the named one is free of. Counting the due snapshots before and after would miss a month whose place in the count an older month takes.
- A snapshot whose catalog cannot be read owes nothing and stands for nothing.
- The first version also refused in a copy, and broke the test of a copy that is thinned by hand. A copy gets its extracts from its origin, so it owes none.

The tests are `test_a_snapshot_is_forgotten_by_its_id...` and the two after it, in `test_class_history.py`.

**Not done.** A vault believes no class that its origin notes, since that could fill it.

**Tests.** `test_class_history.py`, and `Seasons.*`, which draws rough nights, `forget` beside a backup or without the class, failing extracts, `prune` and moves to a copy. The storms' checker and the model of extracts now demand `~lost`.
