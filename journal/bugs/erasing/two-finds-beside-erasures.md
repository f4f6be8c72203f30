# Two finds beside erasures

## A name went that the model expected to stay

**Found by** seed 81004935 of `simulate late-hold`, one of 5,000. It looked like a loss: after `erase --everywhere`, a snapshot lacked a file whose id had not been chosen. The seed had 93 power cuts and a late hold, and we suspected those. Neither mattered.

**Cause.** The model was wrong. A file had been replaced by a new one, and the night ended before it could read that. The new file's record then has the old one's stored bytes, as its last good version. Those are the very bytes that were to be erased, so Sheaf took that version too, as the manual says. The model knew shared contents only from the trails of earlier erasures.

**Mend.** The model now takes every version that has the stored contents and the owner of a chosen file. That is stricter: a Sheaf that left such a version would now fail.

**What misled us.** Reading the snapshots to print them changed the order of events, and the seed passed. Only what is already in memory can be printed.

## A finished backup gave up an erasure

**Found by** seed 81005869 of the same. The erasure ended with "repeat it" though no other run was open. Nothing was lost.

**Cause.** A lead of the backup before had been held up in the row `open`. It woke after another lead had finished that run, found the erasure, and took precedence over it.

**Mend.** A run that finds an open erasure then looks whether it has ended itself. In that order, both were open at one moment.

**Test.** `Erase.IsGivenUpOnlyForARunThatIsStillOpen`.
