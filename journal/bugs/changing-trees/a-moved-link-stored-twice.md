# A moved name of a file that had had two links was stored twice

**Found by** a trial that links, unlinks and moves 200 files during runs without a log.

**Cause.** Settling let a file keep as many names as the most links it had been seen with. If one link was removed and the other moved, both places of the moved one fitted, and nothing was listed.

**Fix.** Each name of such a file is looked up. Those that are gone are given up and listed, unless none is known to be left: then the latest stays. If a name's directory cannot be found,
the name stays, since it may be an untouched link, and the file is listed as `still_changing`.

**What I dropped.** Going by the live count of links: a new link that no pass has seen makes room for the moved one's old place.

**Cost.** Two calls for each name of a file with several links, if a pass saw its names change.

**Tests.** `AMovedNameOfAFileThatHadTwoLinksIsStoredOnce`, and `test_a_name_that_moves_is_stored_once`.
