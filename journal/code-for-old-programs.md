# What stays for the programs of older releases

A review named about 100 lines that serve only old programs, as opposed to old stored data. Each was to go unless that could do harm.

| Code | Fate | Why |
|---|---|---|
| Reading the open checks and drills of old releases | Gone | They begin anew. |
| Writing only the twin of a hold in format 1, so that 0.2.0 does not see it | Gone | It spared 0.2.0 a message at most. Such a hold is still read. |
| Giving a key no twin in format 1 | Stays | `key add` needs no ledger, and so cannot upgrade. 0.2.0 would remove the key and leave its twin, and the password would still open the repository. |
| `forget` and `prune` without the upgrade | Stays | An open run of an old release holds the upgrade back, and so can a full disk. An old prune would delete joined bundles. |
| Looking again for a pack that an old prune has moved | Stays | A reader upgrades nothing, so such a prune may be at work. A restore would call sound files damaged. |
| Unused fields in `CopyParameters` and in a look's state | Stay | Fields go by position, and 0.5.0's open runs must resume. |
| `abort` reads what it can of a foreign restore or copy | Stays | Otherwise its holds would keep snapshots for ever. The restores of 0.5.0 are foreign too. |
| Taking the view from a foreign backup, and naming one that has no name | Stays | Otherwise nobody would release that view. |
