# A summary that crashed

**Found by** a tester's record of a cluster under faults, once in five campaigns.

**How it showed.** `join --wait` died of SIGSEGV right after it had left a run that was finished. The snapshot was sound.

**Cause.** The kernel named address 8, in the comparison of two times, and the one caller that fits is `Turns::oldestLook`, which took the first of its looks.
A command that finds a run published, but has not seen its record closed, rebuilds the run's state from the snapshot. That state has no looks, and the summary of a night
from a log or a list asks for them. `backup` takes the same path. The crash itself was not repeated.

**Fix.** With no looks the oldest is not known, and such a summary has `oldest_look: null`. The snapshot and the metrics have the true time.

**Test.** `Turns.AStateThatWasRebuiltFromItsSnapshotKnowsOfNoLook`, which crashes without the fix.
