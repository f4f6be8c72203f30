# After a cut night, a site never followed a list again

**Found by** a tester of sources. One large drop cut a night from a list. The next night was a rescan, which took several nights and ended with no token, and so the next was one too. Nothing false was claimed.

**Cause** (`backup/list/following.cpp`). A list was not followed from an `incomplete` snapshot, and a rescan of several nights kept no token, since it lacked what the lists of those nights named.

**Fix.** A night that got through its list before it closed is a base for the next list: its notes become hints. The later nights of a long rescan follow their lists before they go on, and keep the token if all did.
A night from a list keeps no place, so one that closes within its list, or leaves no less pending than the one before, is still followed by a rescan. That rescan now leads back to lists.

Some of what a later rescan used to make up for needed care:

| Case | Now |
|---|---|
| An error keeps the rescan from a directory that it owes something | The directory gets a hint for the next night |
| A saved file is named only by a link in a new directory, which goes before a night gets there | A run with a deadline looks up such paths at once |
| It is written through a pending link, which then goes | After pending work or a long rescan, files with more links than names are looked at |

**What lost.** To gather the lists of a rescan's nights, and follow them at its end. A union of differences is no difference: a directory that is renamed, written in and renamed back leaves only hints that lead nowhere. And the changes of many days need not fit into one night.
My first rule of gain spared nights that closed only in the passes; a live tree too large for those then stayed `incomplete` for good.

**Cost.** With a deadline, a lookup for each named path in a new directory. One reading of the catalog's objects on a night after pending work or a long rescan. A night of a rescan whose list does not fit gains nothing for the rescan, once in each.
A site whose lists never fit into its nights still only rescans. A list for a view is followed twice, so a drop that it names file by file can still bring one rescan.

**Tests.** `ChangeList.OneIsFollowedAfterANightThatWasCut` and `ShortListNights.*`. On btrfs, four series of 22 capped nights, with a drop and a `--rescan`, all came back to lists, and each `complete` night from a list restored equal to its view.
