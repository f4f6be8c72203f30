# `--full` kept the old packs of files that passed through `~lost`

**Found by** a tester's drawn scenes of short nights without a log. A folder moved, and a `--full` was cut before it found the new place. The next backup read all 30 files and was `complete`, but they still rested on the packs from before.

**Cause.** A row of `~lost` has the stamp of the night that wrote it, so it looked stored since the `--full` began. It had lost its version, which forces a reading, but the equal digest then kept the old contents.

**Fix.** While everything is being stored again, no record without a version shares its contents (`Walk::asPrevious`). Nothing else was tried.

**Cost.** A file that `--full` had stored before it went to `~lost` is stored once more. [A rule for the whole kind](../short-nights/full-shared-older-contents.md) avoids that, and leaves this one to a `--full` that an earlier release has begun.

**Left.** What an earlier `--full` has kept so stays until the next one, or until `check` reports it.

**Test.** `Full.StoresAgainWhatHasPassedThroughLost`.
