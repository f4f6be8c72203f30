# Two false sentences of `erase` and `diff`

| How it showed | Cause | Fix |
|---|---|---|
| `erase --list --source TYPO` said "Nothing has been erased", with exit code 0. | Only an erasure itself checked the source's name. | A source with neither snapshots nor receipts is refused. One whose snapshots are all forgotten still shows its receipts. |
| `diff --read-data` with a live tree stopped at the first damaged file, with exit code 1. | Only the diff of two snapshots tolerated damage. The test accepted any exit code. | The file is marked `?`, and the exit code is 3. |
