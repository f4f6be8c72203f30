# Id maps that were half obeyed

**Found by** scenes after other tools' bug reports.

| How it showed | Cause | Fix |
|---|---|---|
| After `--map-uid`, an NFSv4 ACL still let the old number read, which was now another person's. Exit 0. | Only POSIX ACLs were mapped | Entries that are numbers are mapped, as users or groups by their flag |
| A row that began with `#REF!` was dropped, and that user's files kept their owner | Only `#N/A` was told from a comment | A first cell in capitals is an error value if it has `!`, `?` or `/`, or an id stands beside it. A list of values would have missed other languages' `#NV`. |
| `domain users:8001` was "not a pair" | Blanks parted names like any other sign | They do only where no other sign does |

An NFSv4 entry may hold a name. Looking that up and mapping its number seemed thorough, but is wrong in the usual case: after a renumbering the name has its new number already,
and mapping that again gives a third person access. So a name follows only a pair that gives the name.

The names must not change a restore's own name, under which its receipts are filed. So `RestoreWishes::fingerprint()` leaves them out.

**Tests.** `id_map_test.cpp`, and the tests of id maps in `test_restore_verdicts.py`.
