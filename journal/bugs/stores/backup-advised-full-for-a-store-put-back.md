# `backup` advised `--full` for a store that was put back

**Found by** a tester of sources, who put a store back from an older copy and left its outside ledger as it was. `backup` advised `--full`. After that, `prune` refused until the missing entry was forgotten by name.

**Cause.** The ledger's head names a manifest that the store lacks. The message knew only one reason for that, damage.

**Fix.** It now names both, and `rebuild-ledger` first, as `forget` and `prune` do. Only the operator knows which has happened.

**Test.** `test_a_backup_names_the_way_on_for_a_store_that_was_put_back_in_place` failed before. A store that is put back as a new directory was already told apart.
