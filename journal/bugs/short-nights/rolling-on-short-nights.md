# The rolling rescan stopped for good

**Found by** a tester of short nights, with default settings and the dates of real nights.

**How it showed.** After two missed nights, or a first backup of many, every night exited 4 with some hundreds of unchanged files pending, and `oldest_look` stood still.

**Cause.** A share that was cut short got no credit, so the next was no smaller. And its cut listings were noted like any other work that is owed.

**Fix.** With a deadline the share is taken in arcs that double, from 1/256 of the circle, and each that ends is credited. A look that is cut leaves no note. A rescan that is cut
no longer counts as a look at everything. A missed name that turns up while closing has the next night rescan, and does not start this one over.

**Cost.** Each arc reads the table of names, so a usual night with a deadline reads it six times. What does not fit is not owed later: the lap takes longer, and `oldest_look` says so.

**Tests.** `ShortNights.TheRollingRescan…` and `ShortNights.ARescanThatIsCutShort…`.
