# The manual's contradictions and limits, settled

A reader of 0.3.0's manual found 23 places where it contradicts itself, and 41 where it promises less than a backup system
should. Each has a row here, in that reader's order. It is judged from the present pages, tests and fixes' entries, not from a new trial. What is mended only in part
counts as a known issue, and a test that is named is expected to fail, at least in one of its cases.
That is how it stood in 0.4.0. Most of those known issues have since been mended, and the rest are [limits](limits-without-a-fix.md).

## Contradictions

| What the manual said | Outcome | Reason, or test |
|---|---|---|
| A restore exits 0 with an `old` file, a `kept` one, or stripes on other servers | mended | `old` and other servers give a remark and exit 3. `kept` under `--overwrite never` or `if-newer` is what was asked for, and keeps its remark. ([entry](restore-verdicts.md)) |
| "Never silently dropped", against losses under `complete` | known issue | Moving directories, the log's tail, lists, locks, mounts that go and fanotify's hidden victims are mended. Left are the changes below that no log or status shows, `test_a_damaged_directory_that_has_changed_and_denies_its_names_loses_no_file`, and for a plain user `test_a_directory_that_is_renamed_and_then_covered_keeps_its_last_version` and `KeptSubtree.StaysIfItHasMovedIntoADirectoryThatCannotBeListed`. |
| An unknown filesystem, and Lustre without a log, are "right" | known issue | A walk without a log now proves one instant, or says `partial`. Left is what a file's status cannot show: `test_a_change_that_leaves_no_trace_in_the_status_is_saved` ([entry](one-instant.md)) |
| A server's clock may be wrong by any amount, or by a day | known issue | Mended but for a source's first run: `test_a_young_file_of_a_server_that_is_days_behind_is_read_again` ([entry](bugs/filesystems/changes-with-no-trace.md)) |
| A short night always ends with a snapshot | known issue | Each night of a long rescan publishes, and so does a source that [gave way](bugs/short-nights/a-source-that-gave-way-had-no-snapshot.md). Left is a source that another keeps from its turn: `test_a_list_that_hangs_costs_the_next_source_no_night` ([entry](rescans-of-several-nights.md)) |
| `--stop-at` "checkpoints and stops", but a backup publishes | mended | The help says both. After a night that has closed, the same command goes on from its snapshot. |
| Drop the weekly rescan, or enable its timer | no fault | The rolling rescan makes it optional. The sample no longer says to enable it. |
| A night's share is a seventh, or a sixth | no fault | The period is seven days, and a night takes about a sixth. The manual has only that figure. ([entry](rolling-rescan-and-lists.md)) |
| All but contents is stored twice | mended | All that a restore needs is, and so are receipts and the lists of damage. Checkpoints and timelines are stored once, and their loss costs time. |
| Everything in the store is authenticated | mended | A tombstone counts only with proof. The page names `config` and the empty objects. ([entry](bugs/copies/forged-tombstones.md)) |
| No step holds per-file state in memory | known issue | One task holds the directories that moved late: `tests/catchup/many_moves_test.cpp`. A mount holds 80 bytes for each file that the kernel knows, which the README states. ([entry](bugs/engine/shapes-that-fill-memory.md)) |
| Acknowledged work survives, against lost ledgers and new walks | no fault | The ledger is assumed to be durable, and a gap no longer discards what was read. See the two limits of that name below. |
| Names are read back, but not in huge directories | mended | In those each name is looked up. ([entry](restore-verdicts.md)) |
| A late walker replaces no file, but the table lets it | known issue | The text now points to its exceptions: `RestoreInto.ACallThatIsUnderWayAtTheEndMakesNoDirectory` |
| Which command upgrades, and whether format 1 is rewritten | mended | The page names the commands, and says that only the upgrade rewrites nothing. |
| Paths are relative to the root, or absolute | mended | The manual page says both. |
| Hard links are saved, but not with by-path ids | known issue | They are still saved as separate files, and a restore remarks on each: `test_hard_links_without_lasting_ids_come_back_linked` ([entry](bugs/restores/restore-split-links.md)) |
| Resuming with other options is refused, but changed patterns resume | no fault | Typed options are refused. Patterns from files apply from the next run, which the command says. |
| Which commands refuse a lost ledger | mended | Both pages name them. `check` and `verify` need no ledger. |
| `--full` and the rolling rescan reach everything | no fault | Files on tape need `--recall`, and keep their last copy. For lists, see below. |
| No unit runs `verify`, and no alert fires without any check | mended | The upkeep unit runs it, and `SheafNeverChecked` fires. ([entry](bugs/commands/monitoring-that-lied.md)) |
| `diff` runs on one machine, but has `--scratch` | mended | The page sets a `diff` with a live tree apart. |
| The newest snapshot always stays, but must be forgotten if damaged | mended | The page says that `--all` removes it, and that a damaged one can go once another has followed. |

## Limits

| What the manual allowed | Outcome | Reason, or test |
|---|---|---|
| Without a log, directories that keep moving hide files under `complete` | mended | `complete` needs one proved instant. Otherwise the night is `partial`, as unproved. ([entry](one-instant.md)) |
| A record lost at the log's very end | mended | The log must continue from all that the walk has seen. ([entry](bugs/changing-trees/undone-changes.md)) |
| Changes that a log omits wait for the rolling rescan | known issue | Striped and encrypted directories and most ACLs are followed. Left: `test_an_old_file_that_is_written_and_stays_open_is_saved`, `test_a_new_access_acl_is_saved` ([entry](what-lustre-logs.md)) |
| What a list omits; renames after a list | known issue | Lists fit their views, an excluded link is followed, and on a live tree a list night needs the same proof as a rescan. What the site's own list omits waits for the rolling rescan, as it must. So does a file that it names only by [a link that came and went](bugs/changing-trees/an-excluded-link-that-tells-no-file.md); that has no test. ([entry](bugs/changing-trees/lists-on-a-live-tree.md)) |
| A change with no trace in the status | known issue | tmpfs is hashed now. Only reading everything finds the rest: `test_a_change_that_leaves_no_trace_in_the_status_is_saved` ([entry](bugs/filesystems/changes-with-no-trace.md)) |
| A file that was open for writing before the log was registered | known issue | As for other writers that the log does not show. ([entry](what-lustre-logs.md)) |
| Files on tape, below mounts, locked or under a cache tag are absent under `complete` | mended | Tape, locks and the subvolumes that a view lacks make the night `partial`; a lock does even if nothing has changed, which the README lists. Uncrossed mounts and tags are exclusions, and are listed. ([entry](partial-without-errors.md)) |
| For one snapshot: `name~id`, and the like | no fault | A live tree has no one instant. Nothing is lost, and the next night settles them. |
| After 12 migrations the night is `partial` | no fault | The verdict says so. |
| Assumed: lasting ids, whole listings, a changelog user of one's own | known issue | Ids are trusted only where they are shown to last, and a listing alone removes no name. Left: `test_a_damaged_directory_that_has_changed_and_denies_its_names_loses_no_file`, `test_records_that_another_reader_of_the_same_user_has_yet_to_read_stay` ([entry](bugs/short-nights/listings-cut-short.md)) |
| The seal only samples older packs | mended | It finds every pack, at its full length. Rot inside a pack needs `check`: only reading tells. ([entry](bugs/changing-trees/every-pack-at-the-seal.md)) |
| A writer that stalls halfway | known issue | No reader can tell a pause from an end: `test_half_of_an_update_whose_writer_stalls_is_not_saved` ([entry](bugs/filesystems/changes-with-no-trace.md)) |
| Bytes that change and change back between two readings | no fault | Without a data version no reader can tell, so it stands as an assumption. ([entry](bugs/filesystems/torn-with-no-new-time.md)) |
| A server's clock that is over a day behind | known issue | As above, in a first run. |
| Each attribute may be of another instant | no fault | No filesystem gives them all in one call. A view does. |
| A busy file stays old under `complete` | no fault | It is listed, and one that changes throughout has no instant to save. Sparse and damaged files, and those on tmpfs, that need several nights now gain. ([entry](bugs/short-nights/unfinished-files.md)) |
| Snapshots of 0.2.0 may hold stale copies | mended | The nights after the upgrade read them again. Old snapshots cannot be changed, and the changelog names those not to trust. ([entry](bugs/changing-trees/rescan-after-the-upgrade.md)) |
| Acknowledged work is discarded with a lost ledger | no fault | An open run lives in the ledger, which is assumed to be durable. A ledger that is only unmounted, or replaced, is no longer taken for another. ([entry](bugs/mounts-and-views/unmounted-roots.md)) |
| Acknowledged work is discarded after a gap, or failed audits | mended | Contents that are stored are not read again after a gap, and a failed audit costs one object. ([entry](bugs/changing-trees/failed-audits.md)) |
| Assumed: honest syncs, a durable store, listings whole within the lag | no fault | No client can do without them. MinIO's second versions and Lustre's directories are allowed for now. ([entry](bugs/stores/one-version-of-a-key.md)) |
| A short listing hides the newest snapshot, or gives `wrong password` | mended | Keys are waited for, and the ledger names the newest. A reader that has no ledger cannot know, and warns. ([entry](bugs/stores/ledgers-of-another-age.md)) |
| Small restores hold nothing; `copy` passes older snapshots over | mended | They hold their snapshot. `copy` names what it passes over, with exit 3. ([entry](bugs/restores/holds-of-restores.md)) |
| Recovery times are aims, and outages are waited for | no fault | No result rests on them. `--stop-at` bounds the waits, hung machines lose their work, and one object's reads have a limit. ([entry](bugs/mounts-and-views/hung-mounts.md)) |
| `latest` can be `incomplete`, and lack a subtree that moved | known issue | Naming it gives a warning. A subtree keeps its last place, also on a new filesystem. Left is one that moves during the walk: `MovedInACutNight.ADirectoryThatDodgesTheWalkKeepsItsFiles` ([entry](last-copies.md)) |
| Some nights have no snapshot | known issue | As above. A night whose closing overruns is published by the next command. A listing that is cut starts again, so the promise asks for a night that is as long as one. |
| Runs do not resume across releases or views, nor does browsing | known issue | Browsing changes nothing, and a newer view is another instant. An open run of 0.3.0 needs that release: `test_what_its_open_run_has_saved_can_be_published` ([entry](resuming-across-releases.md)) |
| Only Lustre and simfs have nights from a log | no fault | The others keep no lasting log. |
| One task's memory grows with late moves | known issue | About half a KiB for each: `tests/catchup/many_moves_test.cpp` ([entry](bugs/engine/shapes-that-fill-memory.md)) |
| A restore exits 0 though the result differs | mended | As above. Bytes are read back by `--in-order`, or by `diff --read-data`. ([entry](restore-verdicts.md)) |
| atime, ctime, birth time and flags are not restored | known issue | ctime and birth time cannot be set, and to save the others would be a feature. An owner that has no number is listed. Left are hard links: `test_hard_links_without_lasting_ids_come_back_linked` |
| Lustre's layouts may differ | known issue | Mirrors and stripes get a remark, and projects and defaults are saved. Left: `test_a_file_that_comes_back_on_another_metadata_server_is_remarked`, `test_the_project_of_a_symlink_comes_back_or_is_remarked` ([entry](bugs/filesystems/what-lustre-does.md)) |
| Existing directories keep their attributes; huge ones are not checked | mended | Huge ones are checked. Keeping what is there is what `--overwrite` says. ([entry](restore-among-live-files.md)) |
| A late walker can still write | known issue | `RestoreInto.ACallThatIsUnderWayAtTheEndMakesNoDirectory` ([entry](late-walkers.md)) |
| A receipt skips a path that is gone | mended | It gives a remark and exit 3. ([entry](bugs/restores/restore-resumption.md)) |
| `dump` drops sockets and layouts; `diff` trusts size and time | mended | Both name what they did not carry or compare. ([entry](bugs/browsing/what-diff-and-dump-leave-out.md)) |
| There are no roles | no fault | They would be a feature, and the manual says that there are none. |
| Write access can delete, forge tombstones or roll back | known issue | A forged tombstone hides and frees nothing. No client can stop deletion or a rollback; keep a copy. Left is a plain repository in an encrypted one's place: `test_it_is_also_refused_by_an_account_with_a_new_cache` ([entry](bugs/copies/forged-tombstones.md)) |
| A removed key does not shut out who copied it | no fault | Only a new repository can. Old versions in a bucket are removed, or warned of. ([entry](bugs/stores/removed-keys-and-shared-history.md)) |
| No authentication of metrics; a shared mount lags a revocation | known issue | Authentication would be a feature, and only a backup can tell of a revocation. Where a mount cannot establish the newest permissions, only the owner may read. ([entry](a-shared-mount-asks-the-newest.md)) |
| Users may wait; a shared etcd is compacted | mended | Sheaf compacts only an etcd whose keys are all its own. How long users wait is a matter of speed: a cap bounds it, and the README says where `--no-greedy` does not. ([entry](bugs/stores/removed-keys-and-shared-history.md)) |
| The largest scales and several filesystems were not tried | no fault | That is a true account of the trials. |
