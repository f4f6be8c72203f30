# `prune` exited with 3 for good, over damage that no snapshot used

**Found by** a tester of sources, who cut a pack short in MinIO. The damaged files were stored again and the old snapshot forgotten. `check` then passed, but every `prune` said that it had left damage alone.

**Cause.** Other files still lay in the sound part of that pack. Prune read the pack whole, and turned to its single blocks only if there was another copy.

**Fix.** It does so for a pack that is alone too. Each block that it keeps is authenticated, so one that lacks used bytes still stays as it is.

A pack that is cut short in a directory store did not show it: there the next backup sees the length, and stores all of its files again.

**Test.** `Prune.FreesABundleWhoseDamageLiesOnlyInWhatNothingUses`.
