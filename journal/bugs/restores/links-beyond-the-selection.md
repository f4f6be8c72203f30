# A restore of a part split hard links, or left files joined

**Found by** testers of restores and of field reports.

**How it showed.** `--path a --overwrite always` made two files of `a/data` and `b/data`. So did the repair of one name, or a missing name whose sibling had another mode.
Two saved files that a tool had joined since stayed one. All exited with 0.

**Cause.** Each stage judged links by the names that it restored, and four places decided whether the others mattered.

**Fix.** The inspection now compares the result: it looks up each saved name outside the selection, and holds the count of links against those that it has found. Any difference is `inexact`.
`always` compares a file with several names before it replaces it. `--overwrite` separates a file that was saved with one name and has more now.

**Cost.** One lookup for each such name. Nothing tells a link that a user has made from another saved file's name, so in a restore of a part that is separated or remarked too.

**Left.** A source without lasting ids still has its links saved as separate files, with a remark.

**Tests.** `RestoredLinks` in `verdicts_test.cpp`.
