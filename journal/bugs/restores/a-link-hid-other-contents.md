# A live `diff` called a rewritten file "only attributes"

**Found by** a tester of the operator's tools. After `sed -i` on a file with two names, about half of such files showed as `A (link)`, not `M`, even with `--read-data`.

**Cause.** The stage that compares links put its row under the key of the path's earlier row. The greater value wins only within one stage; between stages the later one does.

**Fix.** A link's row has a key of its own, and `forEachDifference` adds it to the path's line.

**Test.** `test_a_rewritten_link_differs_in_its_contents_too` failed before.
