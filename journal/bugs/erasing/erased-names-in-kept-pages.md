# A pull could bring an erased name in the kept pages of a listing

**Found by** a tester of short nights, by reading.

**How it showed.** A listing that takes several nights keeps its pages in the snapshot, with all their names. Those of a directory that is gone stay until a night has no deadline. A pull dropped them only from a snapshot that it wrote anew for another reason.

**Cause.** The names are in that table's values, where no search for erased rows looks.

**Fix.** No pull takes that table. It only saves the next backup time. `erase` needed no change: it writes every snapshot anew, without the pages. If nothing else has the name, it exits with 1, and `--even-if-absent` removes it.

**Cost.** A backup that goes on in a copy begins such a listing again.

**Test.** `Copy.TakesNoKeptPagesOfAListing`.
