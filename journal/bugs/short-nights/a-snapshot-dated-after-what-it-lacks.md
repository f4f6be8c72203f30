# A snapshot was dated after writes that it lacked

**Found by** a tester of nights.

| How it showed | Cause | Fix |
|---|---|---|
| As root on a local disk, a project was "proved" as of 11 s after an append that the snapshot lacked. The error is as long as the walk. | Each night with a log was dated by its catch-up. But fanotify shows no write through a handle that stays open, and nor does Lustre's default mask. | Only a log that knows all open files dates a snapshot by its catch-up. With any other, the time is the start of the walk. |
| A rescan that began on Tuesday's view and ended on Monday's was `complete` as of Tuesday. | It went on without a look at the view's time. | An older view begins a new rescan. Where the age shows only in the end, the rescan takes the earlier date, and is unproved. |

**Costs.** Such snapshots seem older, by the length of their walk.

Open files on Lustre have [an entry of their own](../changing-trees/open-files-that-stayed-stale.md).

**Tests.** `ServerClocks.ALogThatKnowsNoOpenFiles*`, `ServerClocks.ARescanDoesNotGoOn*`.
