# A link that moved in a cut night cost one that stood still

**The problem.** Without a log, a link that moves during the walk can be seen under both its names. The file then has more names than links, and lookups decide which stay.
A night that is closing can make no lookups. It took the listed names for true, and once they were as many as the links, it gave up the rest. That could be a saved name that nobody had touched.
The name was listed as `slipped`, and the bytes stayed under the other names. But the night could supersede the one before, and if only those lookups were cut, it was even `complete`.

The search for [another failure](an-empty-file-taken-for-its-successor.md) found it. It drew 8,000 histories of six nights on a tree of five directories or fewer, with links, renames, saves and removals by day and by night, and cut most nights at a drawn call.
It counted the saved names that led to the same file all night, and that the snapshot lacked. In a cut night, the oracle of `./dev mounts` asks for such a name only if none of the file's links has changed.

**The first rule.** If a file with several links has too many names, only those that a lookup has confirmed count as seen. A closing night that has seen too few already keeps all the names and calls the file pending, so nothing new is put back.
The price is that more linked files are pending after such a night, with a name that they may have left.

| Rule | Names lacking |
|---|---|
| Before | 28 |
| Distrust the listings only if they show more names than links | 18: one moving link can make up the exact count, while the still one lies unseen |
| Distrust them whenever the file has too many names | 11 |
| Also rank a name that is only kept above one that a pass has seen gone | 10, which did not seem worth one more term in the ranking |

In all 11 the night was `incomplete`, and had the file under another name. In those that were traced, a link came or went just as the count was read, so the night saw a new name and a count of one, as after a move.

**The rule now.** No refinement of the count can close that, since a count never says which name has gone. So a night that is cut short uses no count at all: a name goes only if a listing or a lookup has shown it gone.
A file that is left with more names than links keeps them all, and is pending. That is less code than the first rule. The price is that a file which moves in or before a cut night can be pending under two names.

**What the price broke.** A pending file is asked for again by the next night of the same look. If the look had already passed the name that is gone, that night found the same two names, and so did each one after it.

| Way out | Result |
|---|---|
| Have the look come to each of the names again | One season of 2,400 never ended: the name lay in a directory that had left its path, so no listing ever showed it gone |
| In a disturbed look, list the file as unproved, and not as pending | One seed of 1,800 had an untouched file twice in the night that ended the look, where one more night would have settled it |
| The same, but only after one more night has asked (chosen) | Both pass |

A look that is not disturbed has not passed the name, so it comes to it. A disturbed one is unproved anyway, and the next look lists every directory.
`ShortNightNames.ALinkThatGoesAsItIsReadCostsNoNameThatStays` lost the name in 10 of its 200 scenes before, and loses it in none. 3,000 new seasons of `EqualNights` pass.

**One count is proof after all.** The rule brought an old fault back: a file that had been moved by day was in a cut night's snapshot under both names, and was restored as two links. No link can have come or gone as its count was read,
since its ctime was from before the walk. So a count of one, with such a ctime and just one name seen, decides. Counts above one still do not: a link that is made later can make up the number.
What this leaves is a server whose clock is behind, in as many seconds at the start of the walk.

**The second try has gone since.** It left a surplus name that was not pending, in one seed of about 30,000. [One rule](more-names-than-links.md) has replaced it.

**A file that was never read has no count either.** Seed 20327 of `simulate tape` had a data server down in one night, and a metadata server in the next. A linked file that neither could read lost a name whose lookup had failed.
The rule that no count decides asked for an old record, and this file had only a stand-in. No contents were at stake, and the name was listed as an error.
