# A cap that was set as a run opened was lost

**Found by** CI, where `test_a_machine_that_joins_goes_on_to_the_next_source` hung now and then. Trials with a slow disk traced it: 2 of 16 runs failed there, and 4 of 150 with pauses and late wakings. The test was right.

**How it showed.** `sheaf limit --max-ops 7` exited with 0 and showed 7, and the run went on at the 50 of its command line.

**Cause.** A run can be seen from the swap of its record on. Its command stored a resume point and then wrote its own caps over whatever it found. Caps were written beforehand only if the command had any, so a run without caps also began under those of the last run. `limit` and a resuming command both read, changed and wrote without a version.

**Fix.** Both records, the caps and what commands have asked for, are in place before the run opens, also if they say "none" (`capBeforehand`). After that the opening command is like one that is merely repeated: it changes only what it has not asked for yet, which is nothing. Every change goes through `changeRecord`, a swap on the version that was read.

**What did not do.** To drop the later write for new runs is not enough. Two commands may open at once, and the loser's caps may be the last ones written. The record of what was asked tells that case from a `limit`. One record for both would be simpler, but 0.7.0 could not read it.

**Cost.** Two reads of the ledger for each new run, and two writes if it or its predecessor has caps.

**Tests.** `OpenOrResume.ACapThatIsChangedAsSoonAsTheRunShowsIsKept`, `AResumingCommandUndoesNoChangeOfAnotherCap` and `ACommandThatIsOvertakenBetweenItsWritesStillGetsItsCaps`.

## Two small ones

| Found by | How it showed | Cause and fix | Test |
|---|---|---|---|
| The same trials, when etcd stood still for 2.8 s | A user who may not list etcd's members got "permission denied" from a backup. | After a vote without a result, Sheaf asks for the members to learn why, and took the denial for the reason. It now passes over it, as the vote does. | `test_a_user_who_may_not_ask_for_members_or_alarms_can_back_up` |
| A tester who played years of upkeep | `keep-lost` in a `[[source]]` stopped every command, with the advice to write `keep-last`. | Each `keep-*` key went to `forget`. This one is `backup`'s. | `test_a_source_takes_the_option_of_backup_that_looks_like_a_rule_of_forget` |
