# A run that an earlier build had left open was called malformed

**Found by** a trial: a build from between 0.3.0 and 0.4.0 left a backup open, and a later one was asked to resume it. It said only "a record is cut short or malformed", each time.

**Cause.** The records of runs had changed, and `kRunRevision` had not risen with them. No release was affected, since 0.3.0 has revision 1.

**Fix.** The revision is 3, so such a run is refused with the ways on.

**Test.** `OpenOrResume.RefusesTheRunOfAnotherRevisionByName` shows the refusal. `test_its_open_run_is_understood…` publishes the run that the fixture of 0.4.0 has open, and so fails if its records change without a rise.
