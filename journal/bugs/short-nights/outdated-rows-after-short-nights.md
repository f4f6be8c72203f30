# A second name, and an old count of links

**Found by** a sweep of new seeds over 0.4.0: 7202107 of `Closing.Each*` and 14200621 of `EqualNights.AmongGaps*`, one each in about 5,600 and 15,200.

**A `complete` night lacked a directory.** Until its tidying, a run can have a directory under two names, one of them in a directory that is about to be dropped. Arbitration followed the first name only,
found no way to the root, and gave a directory below it no place.

The first patch took the name that the root reaches. That passed the seed, and a directed test then broke it: the true parent may have moved late too, so that neither name leads to the root yet. `Ancestry::tops` now returns every nameless
ancestor, and a place opens once any of them has been placed. It makes one lookup for a directory, as before; the patch walked to the root again for each second name. `CatalogView::path` had the same flaw, and now tries
every name. Five callers that took the first backlink of tonight's catalog use `CatalogView::placeOf`. The others read a finished snapshot or a tidied catalog, or only ask whether there is a name.

**A live file lost its copy.** It got a second link during a gap in the log, and lost its first before the long rescan came to the new one. Its record counted one link, so the log seemed to prove it deleted, and the night superseded
the one with the copy. The count is now believed only in a night from the log, with no rescan under way, and of a file that has been seen since the log began.

**Wrong guesses.** The first night of such a rescan seemed open to the same loss. Its test passes without the fix, since a cut walk stops the catch-up's lookups; the rule covers it all the same. The other user of the count only saves a
call. To make that call would be worse: it would store new bytes at the name that was left.

**Tests.** `tests/backup/outdated_rows_test.cpp`, and both seeds.
