# A part that was restored in place split hard links

**Found by** a tester of the operator's tools.

**How it showed.** `restore latest:one tree/one` brought a lost name back as a file of its own, with exit 0.

**The cause.** Names outside the top were passed over, and a single file searched for none.

**The fix.** A single file in place is linked within its directory. A restore reaches nothing outside its target, so in place such names make the file `inexact`. `--path` links them.

**Test.** `test_a_part_that_is_restored_in_place_links_its_names_or_says_so`.
