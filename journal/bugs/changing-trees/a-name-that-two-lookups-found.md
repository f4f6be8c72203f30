# A name that moved between two lookups was stored twice

**Found by** `test_a_name_that_moves_is_stored_once`, once, on an overloaded machine. A harsher form, with two directories and 40 copies on six cores, then gave 15 such names in 714 backups, some of them `complete`.

**Cause.** Without a log, [each name of a linked file is looked up](../changing-trees/a-moved-link-stored-twice.md), and those that are gone are given up. If the passes have seen one name in two directories, and it moves from the first to the second between those two lookups, both are found. The file's count of links then has room for both, if its other link was never seen or has gone.

**A wrong step.** The same test with four directories and six times the changes passed 360 backups. Nearly every file was then listed for some other name, which excuses it. A directed test in which the other link stayed passed too, since three names for two links are looked up again anyway.

**Mend.** If several names are left, they are all looked up once more. To be doubled, the name must now move three times in step with four lookups. A ctime before and after would tell nothing where times are whole seconds.

That left 3 in 429. A file that had one link through all passes, and gained one just before the lookups, came to another loop of lookups, in `confirm`. It now has a second round too, and the harsh form gave none in 914 backups. A name that keeps moving in step with the lookups could still be doubled; no number of lookups rules that out.

**Test.** `ANameOfALinkedFileThatMovesBetweenTwoLookupsIsStoredOnce` fails without either round.
