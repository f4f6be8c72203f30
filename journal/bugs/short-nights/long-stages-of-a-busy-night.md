# Stages that took long and did little

**A rescan under churn.** `test_a_rescan_under_churn` takes five minutes for three rescans of some 30,000 files. We suspected the settling of names, whose walkers had been called stuck.
The stages' seconds say otherwise. Two rescans, at 2,000 changes a second, on a crowded machine:

| Stage | Seconds | Why |
|---|---|---|
| `relist/rest` | 60, 61 | Two waits for young stamps, which on simfs take 30 s each |
| `relist/projects/pin` | 24, 17 | The same wait |
| `relist/settle` | 12, 15 | Not profiled |
| All others | 7, 14 | |

The waits are what lets a quiet project be proved in a busy tree, so they stay.

**Walkers that were called stuck.** A walker is replaced if it ends no task for 50 s. One task settles up to 512 objects, or pins as many projects, of which each may wait 35 s.
`forEachId` now shows progress with each object, for all tasks of that shape. Smaller tasks would only have moved the limit. Test: `Settling.ShowsProgressWithEachObject`.

**Rounds of the exclude rules behind an outage.** A name that the rules now admit is looked up, and the rules are applied again, up to 32 times. With its server down, no round changed anything,
and the rules were applied 33 times. Now a round that has written no name is followed by just one more, if the night lacks a log or has no time left for calls.
Other nights keep all their rounds, since there a cache tag or an error may come and go. Asking for the name's failed lookup would not do: below an unseen directory nothing fails.
Test: `SilentServers.ANameThatTheRulesNowAdmitIsNotAskedForOverAndOver`.
