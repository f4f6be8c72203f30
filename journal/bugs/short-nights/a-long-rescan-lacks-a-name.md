# A long rescan ended `complete` without a name of its time

**Found by** `EqualNights.AmongGapsInTheLog`, in one of about 20,000 seeds (20021510). The sixth stormy night was `complete`, was dated by the evening on which its rescan had begun, and lacked a name of that evening.

**Cause.** The gap in the log was a wrong lead: it only left the night pending. On the first night the walk listed a still directory, and a user then removed a file from it. The log of that run showed this, and the
catch-up took the name away. Names were pending, so tidying gave the file its last place back. That had two effects:

- The names table was as before, so `hasFollowedChanges` saw no change, and the look stayed undisturbed.
- The name went into `kKeptNamesTable`, which means "a listing has shown that it was gone before the look began". The next night dropped it with no listing.

So the snapshot claimed the names of an evening, and lacked one that went later. The snapshots before it had the file.

**Fix** (`LastPlaces::give`). Only the walk's tidying enters a name there, since only the walk checks that a directory is still. Any other name that is given back is just pending. The next night then lists its directory, finds that it has changed, and ends
`partial` as unproved, as it would have if the name had not been given back.

**Rejected.** To count every name that is given back as a change would leave a still tree unproved whenever a night is cut in its lookups. To ask for the directory's ctime when a kept name is dropped would blame the look for changes of later days.

**Test.** `LongLook.IsUnprovedIfItDropsANameThatWentAfterItsListing` builds the scene.

**A fault of the model,** met in 5,000 further seeds (7010828, with and without the fix). A file had moved before a look, which kept its old name. The next day it was linked to that name again, behind the look. The next night, which was
`incomplete`, had the file under its name of the snapshot's time alone. The model took the kept name for one that had always stood. It now lets a name go only if that did not exist at the snapshot's time, and the file has another.
