# A listing that was longer than a night never ended

**Found by** a tester of short nights. Each night began the listing anew, so an untouched tree never became `complete`.

**Cause.** A rescan needs a directory's whole listing to tell which names have gone, and a cut one left nothing but a note.

**Fix** (`walk/kept_pages.cpp`). A night that closes during such a listing marks the directory. Later nights keep each page of it in a carried table, under the directory's settled stamp and the page's cookie. While that stamp holds, a kept page stands for the source's answer. All else is as before: the directory is pending until one night has had its whole listing.

- A repair can reorder a directory under the same stamp. So each night asks the source for the furthest kept entry. If that has another place, all pages go.
- The last page is never kept, since a listing can end early with no error.
- A snapshot with nothing pending drops the table. So do a backup without a deadline, and an erasure from that snapshot.

**A first version** had each task open the directory, and check the stamp and the order for itself. It passed in memory and on btrfs, where one task lists all. On ext4, with 300,000 names and nights of 4 s at 30 calls a second, those calls filled the night, and the gain shrank to nothing. Now the listing's first task checks for all.

**What lost,** by reasoning and not by trial:

| Option | Why not |
|---|---|
| Hand on only the cookie, and take names as they come | Nothing then shows which names have gone, and each kind of debt needs a rule of its own |
| Keep the pages of every large listing | Each plain night would pay for a rare one. So the first cut night gains only the mark |

**Costs.** A marked directory's names are stored once more for a while.

**[A limit](../../limits-without-a-fix.md).** The listing begins anew if the directory changes, if its cookies last only while it is open, as on FUSE, or if its status may come from a cache. With a change log the first could be mended: keep the pages whatever the stamp, and carry the names that the log touches until the listing ends. The log's records for an unseen directory are passed over today.

**Tests.** `NightsThatGain.EndCompleteThoughOneListingTakesLongerThanANight`, `MissNoNameIfAListingGetsAnotherOrderBetweenThem`, and the expected failure `EndThoughSuchADirectoryChangesEveryDay`.
