# `--force` waived what nobody had been told of

**Found by** testers of an administrator's day and of upkeep.

| How it showed | Cause | Fix |
|---|---|---|
| `forget` named a class and advised `--force`, which also accepted a sharp fall | The first guard threw | All guards return [questions](../../one-plan-for-forget.md). A refusal lists them all, also a fall that keeps nothing yet. |
| `forget db` removed a snapshot whose id began so | Any prefix named a snapshot | A source's name is never an id, and a removal takes 8 digits |
| The advised `--force --source site.long` was refused | That name led to no rules and no repository | It leads to its class |
| The advised `forget lost.s.1` was ambiguous | It is a prefix of `lost.s.12` | Such a name must be whole |
| A full disk, or a damaged newest extract, stopped `forget` and `prune` | Nothing went unless all extracts were made, and no newest snapshot could go | What is due stays, the run is given up, and the rest goes. `--force` gives up a newest extract or a newest snapshot whose manifest is lost. |

**A wrong step.** At first any damage let the newest snapshot go. A tester showed that the next backup then dropped `~lost`, and took a bare mount point for the source.

**What it costs.** Scripts that forget by shorter prefixes must change. A gap of many lost entries still takes a name for each.

**Tests.** `test_class_history.py`, `test_a_name_is_never_an_id`, `Forget.TheNameOfALostEntryIsNoPrefixOfAnother`.
