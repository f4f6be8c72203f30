# Hints that led nowhere were passed over

**Found by** a tester of mounts without a log, and one who wrote lists as other programs do. In each case the project was proved, with old bytes.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A disk was mounted over saved files, and no night noticed. | The survey and the rolling rescan returned at a mount. | Both hint that name. | A second lookup for each mount |
| The list named a changed file by a link that could not be looked up. | Only an excluded path counted as a possible link. | After any error, the list's paths are asked for. If one fails, every entry is checked, since the link may be new. | A rescan on each such night |
| A night was cut before a hint, and a project with another link advanced. | The claim went only by dropped tasks. | A night that has not followed its whole list advances no project. | |
| The list wrote a blank as `\040`. | A name that nobody has counted as come and gone. | The entries beside it that it may stand for are hinted. | A scan of that directory's saved names |

**Rejected:** rescanning the deepest directory that exists. A list for a view is followed twice, so every deleted path comes again as an unknown one, and one removed project would cost a whole rescan. Instead, a name with any unusual byte may stand for any other such name, and any name for those that start with the same plain run of characters in either case.

**A wrong prefix** made every path of a list look as if it had come and gone. One file that is where the list says now clears the list, and that is usually its first path. So does a directory that has come or gone there; a tester found a sound list doubted for lack of that. Without either, every entry is checked if no path's first name is known, or if a path is known only without its first names. Counting the unknown paths was rejected, since a sound list of a busy site is mostly temporary files. It costs a needless rescan when a list names only what came and went in the root.

**In a long rescan**, both this and a link behind an error were forgotten. Checking every entry at once would never fit such a night, so the rescan remembers it, and another follows.

**Tests.** `UnresolvedHints`.
