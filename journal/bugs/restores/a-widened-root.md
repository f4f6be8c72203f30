# A source whose root was widened denied its history

**Found by** a tester of the operator's tools. After `/data/home` had become `/data`, `explain`, `versions` and `find --deleted` said that no snapshot had a file which `dump` printed.
After a narrowing, `dump` gave a namesake.

**Cause.** One relative path served all of a source's snapshots, which is right only for a move.

**Fix.** `cli/arguments/source_roots.cpp` gives each place its path from the widest root. A path with doubled slashes is also understood.

**A wrong guess.** At first any place below another with another identity was a narrowed root. A tester of the fix kept dated views in the tree's `.snapshots`, and all of its files counted as
deleted. A view must now show that directory's id. A root that had moved before it was widened also needed its later place.

**Tests.** The last three of `test_through_time.py`.
