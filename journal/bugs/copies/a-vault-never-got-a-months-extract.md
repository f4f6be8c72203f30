# A vault never got some of a class's months

**Found by** a tester of the operator's tools, who ran the shipped timers over some months.

**How it showed.** A vault kept seven days. If it forgot a month's last snapshot before the origin had extracted that, each pull warned, left the extract out, and exited with 0.

**Cause.** Such an extract adds to packs that the copy has thinned, which no pull was allowed. [That had changed](one-fault-stopped-all-pulls.md), and the exception had stayed.

**Fix.** The pull takes the extract. It declines only where the copy [does not know what it has erased](../../sifted-pulls.md) since that night, and the origin may not have erased the same, and then exits with 3.

**Not chosen.** The vault could keep what owes an extract. But its origin would then decide how long it keeps things.

**Test.** `test_a_new_class_reaches_back_and_a_copy_takes_the_extracts_of_what_it_has_pruned`, which had required the omission.
