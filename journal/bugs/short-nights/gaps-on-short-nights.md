# Gaps in a lasting log, on nights with a deadline

**Found by** reading, and then by `EqualNights.AmongGapsInTheLog`, which loses the log during nights and, in half of its seasons, every day for good.

**A rescan never ended.** Each gap sent it back to the root, so the far end of the tree was never looked at. Now the second gap while work is pending makes the
run keep its place as if the log did not last. Those nights clear the log, so that it does not fill its servers. Such a look can prove only a still tree,
and no more is possible: nothing tells what moved behind it.

- Counting only gaps that cut a rescan failed: one that just fits leaves nothing for what is owed.
- Trying the log again after each such look failed: a rescan by id that is cut makes its files pending anew, and that undid the look's work. The log gets
  another try only if it has kept its reader, or nothing is pending.

**A late gap made a night give up what it had read.** Once the catch-up has begun, the catalog is no start for a rescan, so the run went back to the last
snapshot, and the night could end there. A run with a deadline now ends without the log, as one that is closing does, and publishes. The same holds when the
rolling rescan finds a name that the log lacked. With a third of the window left, the command then begins the rescan, on top of that snapshot.

**A rescan that lost its log dropped what had moved behind it**, since only the log would have brought it back. It now keeps that, as an unproved night does.

**Cost.** A late gap in the last third of the window ends the night `incomplete`, though a rescan might have fitted.

**Tests:** `Gaps.*`, each of which fails without its fix.
