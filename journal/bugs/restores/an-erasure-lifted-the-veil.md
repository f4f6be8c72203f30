# After an erasure, a restore in order filled its directories in sight

**Found by** storm 9104, whose watcher met a `.sheaf-*-here` inside a project, and stopped when a file of it went. Its record is lost. This is the one way that reading found, and the storm draws erasures beside restores.

**Cause.** An attempt that starts anew must know that a directory above the listed paths is its own, or it takes that for a possible border. It told by the directory's stand-in in the veil. But an erasure makes it discard the old veil. So all below got local staging areas, and no veil.

No promise broke: 0.7.0 had no veil with `--in-order`, and names those areas. But the storm asks for more, and so does the manual's list of cases without a veil.

**Fix.** The directory gets a note when it is made, and notes outlast attempts. The look for a stand-in is gone. The storm's check stays as strict, and its watcher now records a file that goes as one that is amiss.

**Cost.** One note for each new directory above a listed path, in each pass of its first wave.

**Test.** `test_after_an_erasure_a_restore_in_order_still_builds_its_new_directories_out_of_sight`, which failed before.
