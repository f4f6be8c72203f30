# An origin shortened the life of a vault's snapshots

**Found by** a tester of vaults.

**How it showed.** Weeks after a good snapshot or extract had arrived, the origin sent junk with the same day's date. The vault's next `forget` removed the good one. And a copy of the vault believed dates that the vault had not.

**Cause.** The newest of a period stood for it, whenever it had come. The 7 days counted from the good one's arrival. A first pull dropped the dates of an earlier arrival.

**Fix.** What comes after a period's end takes that period from nothing that came before. A copy of a copy starts from the first one's dates. The rule goes by the time that a snapshot counts as, and not by its pull, since only the former is handed on.

**What it costs.** An honest period's last night often arrives after its end, so a vault then keeps the night before too.

**Scrambling of under a tenth each night** raised no alarm, since only the newest snapshot was compared. A pull now also compares with that of a week before, which reads the objects' rows once more.

| Option | Result |
|---|---|
| The same threshold for the week | Ordinary change of 2% a day would ring. |
| Ring only when the week's threshold is crossed, which needs no record | After one meant change, the week before is always past it, so steady scrambling never crosses. |
| Three times the threshold, and each arrival notes under which threshold it was quiet | Chosen. 4% a day is quiet, and 9% rings on the fourth night. An alarm, or a pull that was allowed more, starts the count anew. |

Slower scrambling cannot be told from use: it gives the same catalogs as users who rewrite as many files. The threshold is reckoned, and was not tried on a real site. Tests: `Vault.StepsThatAddUpWithinAWeekRaiseOneAlarm`, `test_files_that_are_scrambled_a_few_each_night_raise_the_alarm`.

A repair also [believed its origin about small files](../restores/a-repair-took-forged-small-files.md).

**Test.** `Vault.WhatComesAfterItsDayTakesThatFromNoEarlierArrivalEvenInACopy`.
