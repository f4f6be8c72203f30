# The first path of a restore in order split hard links

**Found by** a tester of the operator's tools.

**How it showed.** Only the first listed path of a tree was lost, and its linked files came back as separate ones, with exit 0.

**The cause.** The first wave had nothing handed over, and so took itself for a restore of every name.

**The fix.** It looks for the other names too. Where the target holds several copies, a later wave links to the one that was handed over, since only that one is sure to stay.

**Test.** `test_names_in_several_listed_paths_end_as_one_file`.
