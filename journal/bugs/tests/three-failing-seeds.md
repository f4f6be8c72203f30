# Three seeds that were known to fail

**Found by** the long searches before release 0.3.0.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| `Closing.Each*` 51644 | With no log, a file moved in the last pass, and another took its name. It lost the claim, and was dropped. | A loser that can still be opened by its id is stored as `name~id`. | `LastPlace.AFileThatTheLastPassMisses…` |
| `Churn.KeepsThemWithFanotifysLog` 97893 | The latest note on an object stood for all. A cache tag's note came after the directory's error, so the night was `complete`. | Tonight's error outranks it. | `LastPlace.ACacheTagDoesNotCoverUp…`, `Churn.RareSeedOfFanotify` |
| Mounts 5913 | A directory left its name, and its new one was pending. | [last-copies.md](../../last-copies.md) | `LastPlace.WhatMovesBelow…` |

Reading the same code showed more of the kind:

- A file that gave EIO, and had replaced a saved one during the passes, gave the name back, and its error went with it. The night was `complete`.
  Only a file that has vanished yields now (`LastPlace.AnUnreadableFileThatReplaces…`).
- A run with no deadline exited 4 if an earlier night's pending work lay behind a directory that it could not list. That work is now an error, and the
  exit code 3 (`LastPlace.PendingWorkBehindAnError…`).
- Four seeds of Lustre's log: a `name~id` was never looked at again, and new cuts left a successor without a name (`Churn.RareSeedsOfLustre`).

**Cost.** One call for each file that loses a claim.
