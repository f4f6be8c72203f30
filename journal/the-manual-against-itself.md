# The manual against itself

A reader of 0.5.0's manual found 24 places where it disagreed with itself (X), and 21 caveats that hid a fault (Y). This is how each stands in 0.6.0.
A known issue is in the README, with a test that is expected to fail.

| | About | Outcome |
|---|---|---|
| X1 | The unit took exit 5 for success | Mended. |
| X2 | A frozen snapshot "lacks nothing" | No fault: a list is the site's word, and nothing can check it but a rescan. The promise now names that exception. |
| X3 | `complete`, yet stale or with wrong owners | Mended, but for the known issue of Y5, and for changes that leave no sign. |
| X4 | A mixed file in a view | No fault: the view holds just that, and the file is listed. |
| X5, Y1 | Last copies expired by a count | Mended. Nothing shows a move beneath an older mount. |
| X6 | Errors taken for deletions | Mended for directories that cannot be listed. A damaged one that neither lists nor finds a name answers as for a deletion. |
| X7, Y17 | Differences without a remark | Mended for flags. No fault for Lustre's metadata servers, which are not saved. |
| X8, Y4 | A joiner's wrong owners | Mended. |
| X9 | How wrong clocks may be | Mended. A day of slack is still assumed for a first backup of several nights, and for views. |
| X10 | A proved project with skipped files | No fault. The page now says that those give exit 3. |
| X11, Y6, Y7 | The morning check passed over missing files | Mended. |
| X12 | A deadline without a snapshot | No fault: the run stays open, or never opened its source. The promise now points to those cases. |
| X13, Y16 | "The bytes are gone" | Mended: whatever may keep them gives exit 3. |
| X14, X15 | What is sealed, and what hides a snapshot | No fault in the code. The page claimed too much, and was corrected. |
| X16 | `erase` from a configuration | No fault: it was refused, and the list lacked it. The new `lock --forgotten` did have that fault, and is mended. |
| X17 | `look` or `below` for a rename | The page was corrected. |
| X18 | Reads of the catalog, and memory | The changelog claimed too much, and was corrected. |
| X19 | What a lost ledger costs | The code has always allowed five minutes. The page that said four now says five, which is a weaker figure. |
| X20 | Time to replace a job | No fault: 3 s fences a job, and 8 s replaces its process. The aim of 10 s now names the 24 s for leads that are lost in a row. |
| X21 | "No program waits" | The page meant locks, and now says so. |
| X22 | A dead server without a deadline | Mended: it is given up after an hour. |
| X23 | The right to delete | No fault: a backup needs none, but whoever may write can overwrite. |
| X24 | The example lacked `changelog-user` | Mended. |
| Y2, Y3 | Classes without the configuration; extracts without `~lost` | Mended. |
| Y5 | Open files on Lustre | Mended for the default mask and for `abort`. An open without any record is a known issue. |
| Y8 | Private bytes at an open path | Mended in most kinds of night. The rest is a known issue. |
| Y9 | A destroyed cold bundle | A known issue, if it has become one hole. |
| Y10 | `--overwrite` by clocks | Mended by [the census](the-census.md). The rest on simfs is a known issue. |
| Y11 | The last `complete` snapshot expires | No fault: later snapshots carry the last good versions. |
| Y12 | No digest under 2 KiB | A known issue. |
| Y13 | Slow scrambling | Mended down to 30% a week. Below that it looks like use. Names, owners and modes still do not count. |
| Y14 | `lock` let deleted objects go | Mended for the config, keys, manifests and newest snapshots. Without a password, `lock` cannot tell other deletions from a prune's. |
| Y15 | Erased names in exclude patterns | A known issue. |
| Y19 | A mount kept old rights for ever | Mended. |
| Y20 | Damage that readers met | Mended: all note it. That `mount` and `diff` reach the verdicts only through a check is a known issue. |
| Y21 | A copy contacted its origin's servers | Mended. |
