# The judge failed nights with errors, now and then

**Found by** `test_the_judge_passes_partial_nights`, in about one run of ten under load. The third cause showed in 2 of 600 runs once the others were mended.

Last copies and stand-ins were the suspects. In each saved state the history of the objects, beside the last three listings, showed that Sheaf had done what
it is built to do, and that the judge did not know the rule.

| It said | What had happened | The judge now |
|---|---|---|
| `lost` | A file moved from one failing directory to another. One night kept its old name. Then the first directory healed and showed the name gone. The judge excused such a move only if it came after the last snapshot began. | Notes what that snapshot had at a place that it had left. That may go, unless the place still fails, or the new one is pending. |
| `stray`, `torn`, `count` | A directory moved into a failing one, and a new one at its path failed too. That inherited the path's entries, and a link among them got a stand-in. | Compares an entry that no history is true of with the snapshot before. It passes if that had the same at its path, and the path could not be read. |
| `excuse` | A directory failed, healed, and was removed in the next run before it was listed again. Its failed listing was still listed. | Accepts that of a directory that failed on the night before and is removed. |

The first is the limit in [moved-into-an-unreadable-directory.md](../lost-and-kept/moved-into-an-unreadable-directory.md): the file lives, and only older snapshots have it.
The judge has always excused that, and now does so whichever night the move fell in.

The comparison also covers two cases that no run had drawn yet: the stand-in for one link of an unread file, and an unread file in a new directory.
Explaining inheritance from the history alone was dropped: copies are handed on from night to night, so the excuse would have been "anything that ever had a like path".

A reader of the change planted three faults that its first form passed: the loss of a file whose new place was still pending, a false error of a directory that was removed long ago, and a
stand-in that was listed twice. Each is now caught. A stand-in that a later night loses is not missed.

`judge --restored` still does not know inherited entries. No test restores such a snapshot under churn.

**Tests.** `test_judge_of_last_copies.py` builds each case by hand, and plants a fault in each: a lost file, another mode, version or name, an error that is not listed.
The third case is planted as a line of `sheaf skipped`, since the moment cannot be held.
