# A link that moved in a cut night cost one that stood still

**The problem.** Without a log, a link that moves during the walk can be seen under both its names. The file then has more names than links, and lookups decide which stay.
A night that is closing can make no lookups. It took the listed names for true, and once they were as many as the links, it gave up the rest. That could be a saved name that nobody had touched.
The name was listed as `slipped`, and the bytes stayed under the other names. But the night could supersede the one before, and if only those lookups were cut, it was even `complete`.

The search for [another failure](an-empty-file-taken-for-its-successor.md) found it. It drew 8,000 histories of six nights on a tree of five directories or fewer, with links, renames, saves and removals by day and by night, and cut most nights at a drawn call.
It counted the saved names that led to the same file all night, and that the snapshot lacked. In a cut night, the oracle of `./dev mounts` asks for such a name only if none of the file's links has changed.

**The rule.** If a file with several links has too many names, only those that a lookup has confirmed count as seen. A closing night that has seen too few already keeps all the names and calls the file pending, so nothing new is put back.
The price is that more linked files are pending after such a night, with a name that they may have left.

| Rule | Names lacking |
|---|---|
| Before | 28 |
| Distrust the listings only if they show more names than links | 18: one moving link can make up the exact count, while the still one lies unseen |
| Distrust them whenever the file has too many names (chosen) | 11 |
| Also rank a name that is only kept above one that a pass has seen gone | 10, which did not seem worth one more term in the ranking |

**What is left.** In all 11 the night is `incomplete`, and has the file under another name. One is the case of the last row. In three others that were traced, a link came or went just as the count was read, so the night saw a new name and a count of one, as after a move.
To doubt that too would leave every file that moves in a cut night pending under two names. `tests/backup/short_night_names_test.cpp` has it as an expected failure.
