# A source with nothing pending took every night from the next

**Found by** a tester of sources, in two ways. A command that lists changes hung, or the root's listing did, before any run was open. Or a source with no changes spent the night on work for spare time:
the second reading after an upgrade, or a rolling rescan that does not keep up. The next source got no snapshot, or only the closing margin, night after night.

**Cause.** A source counted as quick, and went first, if it had no open run and nothing pending. Neither tells how long it takes.

**Fix.** The ledger notes a source before its turn, and drops the note if the turn ends with an eighth of its time left. So the note stays if the command dies too. A noted source goes behind the quick ones,
and takes turns with the other slow ones. A tester of that saw it go first once more, so any turn in the first half of a night now counts as a first turn.

**What lost.** Limiting the opening to a share of the night would cancel a policy scan that is merely slow. Calling any turn of over half the night long would cost a sound source every other night beside a backlog.

**What is left.** The first such night is still lost to the later sources, with exit code 4: nothing tells a command that hangs from a slow one. And work for spare time still goes to the end of the night. So several sources that have such work, as after an upgrade, or a backlog, take turns, and each is sure of a snapshot only on its own nights.

**Test.** `test_a_source_that_took_the_whole_night_with_nothing_pending_goes_last` failed before. It has the hung command; the work for spare time is in no test.

**Later.** All of that is mended: sources now [run side by side](../../sources-side-by-side.md).
