# After a failed restore, `check --repair --from` mended nothing

**Found by** a review of [the same fault after a drill](../upkeep/repair-after-a-drill-mended-nothing.md). A restore named a file as damaged, and gave no advice. `check`, with or without `--repair --from`, then said
"No problems were found", and later backups went on referring to the rotten pack. Only one line of the manual said to add `--read-data`.

**Cause.** A check reads only the packs that are noted as suspect, and a restore noted none.

**Fix.** As it prints its remarks, a restore looks up each damaged file and notes all of its packs (`cli/damage_met.h`). A reader may stop at a file's first bad pack, so noting only that one could take
a repair for each. The check reads them, drops the sound ones, and tells the next backup. `dump` of a file does the same. Both name the check to run, with `--read-data` if they could note nothing or not all.

**What lost.** A table of failed packs in the restore's run, as a drill has, would change the run's records, and be of no use to `dump`.

**What is left.** `mount`, `diff` and `dump` of a directory note nothing; the last of them advises `--read-data`. A restore that is stopped notes its damage when it ends.

**Tests.** `test_what_a_restore_has_met_is_mended_from_a_copy` and `test_what_a_restore_has_met_is_stored_again_after_a_check` failed before.
