# A view of a server that was days behind missed a write

**Found by** a second reader of the manual's limits. A write that is under way when a view is made shows in the next view with the same times. So the view's newest files are read again on the next night.

**Cause.** `ViewAges` believed our clock for whatever was over a day old. A live server's own stamps did not help: they age as the run goes on, and a view does not.

**Fix.** On a server, a file within ten minutes of the newest stamp so far is unsettled at any age. A later night that finds the same status settles it, or a still tree would be read for ever.

A local disk keeps the bound. Its stamps are this machine's, and LVM freezes a filesystem for a snapshot, which waits for all writes.

**Cost.** As for a live server: the second night reads the files again that were the newest so far, at worst all. An old view that is given twice and cannot be told from a new one settles them too soon. It answers every call as a still tree does.

**Test.** `Views.TheNewestFilesOfAServerAreYoungHoweverFarItIsBehind`. No real server was run.
