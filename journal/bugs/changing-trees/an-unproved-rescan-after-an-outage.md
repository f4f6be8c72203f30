# The simulator objected to an unproved rescan after an outage

**Found by** seed 71003367 of `simulate nights`. A metadata server was down for two nights, so the second began a rescan without the log, and its deadline cut that short. The third night was healthy and ended the rescan. Directories had changed since its start, so the snapshot was `partial`, with no error, nothing pending, and the root as `unproved`.

**Cause.** The product was right: [that is the rule](../../../docs/nights.md#without-one) for such a rescan. The oracle knew it where it judges each note (`mayBeUnproved`). But its earlier check of the verdict allowed `partial` only for an outage of the same night, or a late rolling rescan.

**Fix,** in the oracle alone. The verdict may also be `partial` if the night goes on with a rescan that an outage left without the log, and has no error and nothing out of reach. The notes are judged as before: only the root may be unproved, and only if a directory has changed since the rescan began.

**Not chosen.** Allowing `partial` on any night after an outage, which would excuse errors that stay.

**Test.** `Simulator.ARescanThatLackedTheLogMayEndUnproved`. Its seed failed before.
