# The manual's contradictions and limits, settled

A reader of 0.3.0's manual found 23 places where it contradicts itself, and 41 where it promises less than a backup system
should. Each is judged here from the fixes' entries and the present pages, not from a new trial. What is partly mended is a known
issue for the rest, and a test that is named is expected to fail.

## Contradictions

| What the manual said | Outcome | Reason, or test |
|---|---|---|
| A restore exits 0 with an `old` file, a `kept` one, or stripes on other servers | mended | `old` and other servers give a remark and exit 3. `kept` under `--overwrite never` or `if-newer` is what was asked for, and keeps its remark. ([entry](restore-verdicts.md)) |
| "Never silently dropped", against losses under `complete` | known issue | See the first six limits below. |
| An unknown filesystem, and Lustre without a log, are "right" | known issue | Only as far as a walk without a log, and a file's status, can prove. Both pages now point to those limits. |
| A server's clock may be wrong by any amount, or by a day | known issue | Following the clock has no limit, but the second read has one of a day. No test. ([entry](files-that-were-not-settled.md)) |
| A short night always ends with a snapshot | known issue | `test_each_short_night_of_a_long_rescan_has_a_snapshot` |
| `--stop-at` "checkpoints and stops", but a backup publishes | mended | The help says both. After a night that has closed, the same command goes on from its snapshot. |
| Drop the weekly rescan, or enable its timer | no fault | The rolling rescan makes it optional. The sample no longer says to enable it. |
| A night's share is a seventh, or a sixth | no fault | The period is seven days, and a night takes about a sixth. The manual has the one figure; the other is in the notes of 0.3.0. ([entry](rolling-rescan-and-lists.md)) |
| All but contents is stored twice | mended | The page now says what is: all that a restore needs. Checkpoints, receipts and findings are stored once, and their loss costs time. |
| Everything in the store is authenticated | mended | A tombstone's key is, where prune depends on it. The page names `config` and the empty objects. ([entry](forged-tombstones.md)) |
| No step holds per-file state in memory | known issue | One task holds the directories that moved late, and a mount what was looked up: `test_a_mount_does_not_hold_every_file`. ([entry](shapes-that-fill-memory.md)) |
| Acknowledged work survives, against lost ledgers and new walks | partly mended | See the two limits of that name below. |
| Names are read back, but not in huge directories | mended | In those each name is looked up. ([entry](restore-verdicts.md)) |
| A late walker replaces no file, but the table lets it | known issue | The text now points to its exceptions: `test_a_walker_that_wakes_after_the_end_makes_no_directory`. |
| Which command upgrades, and whether format 1 is rewritten | mended | The page names the commands, and says that only the upgrade rewrites nothing. |
| Paths are relative to the root, or absolute | mended | The manual page says both. |
| Hard links are saved, but not with by-path ids | known issue | They are still saved as separate files. A restore now remarks on each, with exit 3. ([entry](restore-split-links.md)) |
| Resuming with other options is refused, but changed patterns resume | no fault | Typed options are refused. Patterns from files apply from the next run, which the command says. |
| Which commands refuse a lost ledger | mended | Both pages name them. `check` and `verify` need no ledger. |
| `--full` and the rolling rescan reach everything | no fault | Files on tape need `--recall`, and keep their last copy. For lists, see below. |
| No unit runs `verify`, and no alert fires without any check | mended | The upkeep unit runs it, and `SheafNeverChecked` fires. ([entry](monitoring-that-lied.md)) |
| `diff` runs on one machine, but has `--scratch` | mended | The page sets a `diff` with a live tree apart. |
| The newest snapshot always stays, but must be forgotten if damaged | mended | The page says that `--all` removes it, and that a damaged one can go once another has followed. |

## Limits

| What the manual allowed | Outcome | Reason, or test |
|---|---|---|
| Without a log, directories that keep moving hide files under `complete` | known issue | No fix was attempted. `test_a_complete_snapshot_has_the_files_of_directories_that_keep_moving` |
| A record lost at the log's very end | known issue | `test_a_change_that_the_walk_has_seen_and_a_power_cut_undoes_leaves_the_snapshots` ([entry](what-lustre-logs.md)) |
| Changes that a log omits wait for the rolling rescan | partly mended | Striped and encrypted directories are followed, and the rescan no longer stalls. Left: `test_an_old_file_that_is_written_and_stays_open_is_saved` ([entry](what-lustre-logs.md)) |
| What a list omits; renames after a list | partly mended | Lists fit their views, and no hint is dropped. Left: `test_a_file_that_is_renamed_after_the_list_is_in_the_snapshot` ([entry](hints-of-lists.md)) |
| A change with no trace in the status | known issue | tmpfs is hashed now. Only reading everything finds the rest: `test_a_change_that_leaves_no_trace_in_the_status_is_saved` ([entry](changes-with-no-trace.md)) |
| A file that was open for writing before the log was registered | known issue | As for other writers that the log does not show. ([entry](what-lustre-logs.md)) |
| Files on tape, below mounts, locked or under a cache tag are absent under `complete` | partly mended | What is hidden keeps its last version and is listed, and so are tags. Left: `test_a_night_that_has_no_copy_of_a_file_is_partial` ([entry](what-mounts-and-locks-hide.md)) |
| For one snapshot: `name~id`, and the like | no fault | A live tree has no one instant. Nothing is lost, and the next night settles them. |
| After 12 migrations the night is `partial` | no fault | The verdict says so. |
| Assumed: lasting ids, whole listings, a changelog user of one's own | partly mended | Ids are trusted only where they are shown to last. A listing that ends early without an error, and a shared user, are not noticed. No test. ([entry](ids-that-do-not-last.md)) |
| The seal only samples older packs | known issue | Known damage is followed to its heirs. Unknown losses need `check`. No test. ([entry](heirs-of-damage.md)) |
| A writer that stalls halfway | known issue | No reader can tell a pause from an end. ([entry](changes-with-no-trace.md)) |
| Bytes that change and change back between two readings | known issue | Likewise. ([entry](torn-with-no-new-time.md)) |
| A server's clock that is over a day behind | known issue | As above. No test. |
| Each attribute may be of another instant | no fault | No filesystem gives them all in one call. A view does. |
| A busy file stays old under `complete` | partly mended | It is listed. Sparse and damaged files that need several nights now gain. One that changes throughout has no instant to save. ([entry](unfinished-files.md)) |
| Snapshots of 0.2.0 may hold stale copies | partly mended | The nights after the upgrade read them again. Old snapshots stay as they are. ([entry](rescan-after-the-upgrade.md)) |
| Acknowledged work is discarded with a lost ledger | no fault | An open run lives in the ledger, which is assumed to be durable. A ledger that is only unmounted, or replaced, is no longer taken for another. ([entry](unmounted-roots.md)) |
| Acknowledged work is discarded after a gap, or failed audits | partly mended | A gap rescans the run's own catalog, and a failed audit costs one object. A gap that shows late still starts again. No test. ([entry](failed-audits.md)) |
| Assumed: honest syncs, a durable store, listings whole within the lag | no fault | No client can do without them. MinIO's second versions and Lustre's directories are allowed for now. ([entry](one-version-of-a-key.md)) |
| A short listing hides the newest snapshot, or gives `wrong password` | partly mended | Keys are waited for. A reader without a ledger warns. ([entry](ledgers-of-another-age.md)) |
| Small restores hold nothing; `copy` passes older snapshots over | partly mended | `copy` names them, with exit 3. A small restore beside `forget --prune` can still fail, and says so: `test_a_small_restore_keeps_its_snapshot_from_being_forgotten` ([entry](seal-of-a-copy.md)) |
| Recovery times are aims, and outages are waited for | partly mended | `--stop-at` bounds the waits, and hung machines lose their work. On a saturated store a successor can take 13 s. ([entry](hung-mounts.md)) |
| `latest` can be `incomplete`, and lack a subtree that moved | partly mended | It keeps its last place. Left: `test_a_short_night_on_a_new_filesystem_keeps_what_was_saved` ([entry](last-copies.md)) |
| Some nights have no snapshot | known issue | `test_each_short_night_of_a_long_rescan_has_a_snapshot` |
| Runs do not resume across releases or views, nor does browsing | no fault | The refusal names the way on, and browsing changes nothing. ([entry](resuming-across-releases.md)) |
| Only Lustre and simfs have nights from a log | no fault | The others keep no lasting log. |
| One task's memory grows with late moves | known issue | About half a KiB for each. A test would need millions of renames in one moment. ([entry](shapes-that-fill-memory.md)) |
| A restore exits 0 though the result differs | mended | As above. Bytes are read back by `--in-order`, or by `diff --read-data`. ([entry](restore-verdicts.md)) |
| atime, ctime, birth time and flags are not restored | no fault | ctime and birth time cannot be set, and the others are not saved. For hard links, see above. |
| Lustre's layouts may differ | partly mended | Mirrors and stripes get a remark. Metadata placement, project ids of special files and some defaults do not. A test needs a real Lustre. ([entry](what-lustre-does.md)) |
| Existing directories keep their attributes; huge ones are not checked | mended | Huge ones are checked. Keeping what is there is what `--overwrite` says. ([entry](restore-among-live-files.md)) |
| A late walker can still write | known issue | `test_a_walker_that_wakes_after_the_end_makes_no_directory` |
| A receipt skips a path that is gone | mended | It gives a remark and exit 3. ([entry](restore-resumption.md)) |
| `dump` drops sockets and layouts; `diff` trusts size and time | mended | Both name what they did not carry or compare. ([entry](what-diff-and-dump-leave-out.md)) |
| There are no roles | no fault | They would be a feature, and the manual says that there are none. |
| Write access can delete, forge tombstones or roll back | partly mended | A forged tombstone frees nothing. No client can stop deletion; keep a copy. ([entry](forged-tombstones.md)) |
| A removed key does not shut out who copied it | no fault | Only a new repository can. Old versions in a bucket are removed, or warned of. ([entry](removed-keys-and-shared-history.md)) |
| No authentication of metrics; a shared mount lags a revocation | no fault | Documented. Where a mount cannot establish the newest permissions, only the owner may read now. ([entry](shared-mount-access.md)) |
| Users may wait; a shared etcd is compacted | partly mended | The first is a documented choice. Left: `test_the_history_of_a_shared_etcd_stays_under_a_narrow_user` ([entry](removed-keys-and-shared-history.md)) |
| The largest scales and several filesystems were not tried | no fault | That is a true account of the trials. |
