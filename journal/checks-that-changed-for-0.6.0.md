# Checks that changed for 0.6.0

A test may be replaced only by one as strict, and no fault test's limits, timing, workload or seed may be eased.
Models who had not written the changes read those to existing tests and oracles, in four stretches, and ran nothing.
So "could hide" says what a check would let pass, not that Sheaf does it. A star marks a change that its authors had not listed.

## From b7fa57a1 to 03ebc63e

"Since" gives the state at fc38a38a.

| Check | Change | Verdict |
|---|---|---|
| `test_helpdesk.py` * | New tests took the file's place. None of its 14 earlier tests is left under its name. | **Eased.** Could hide wrong owners and ACLs from `--map-uid`, an overwrite by `--suffix`, a dry run that writes, and wrong answers of `explain`, `find` and `diff`. They were then put back unchanged, and pass. **Since:** strict again. |
| `simfs judge`: causes of `closed` | Widened twice after failures that were not traced: any hidden file, and any move below a closed, changed or unknown directory. Any entry that may be closed may also be root's, with any mode within 0700. | **Eased.** Could hide a needless loss of rights or of the owner, and wrong owner's bits. It never asks whether the owner was shut out. **Since:** mostly strict again. A move must pass a guard, a hidden file must have been open for writing or have changed, and only a file that others may write can become root's. |
| Oracle of mounts: `may_be_closed` | Was a moved directory. Is now any listed entry at or below a move or any `chmod`, and any listed entry of a snapshot that is not complete. | **Eased.** Could hide untouched files that lose their group's and others' rights without cause. **Since:** mostly strict again. Neither the verdict, a file's `chmod` nor a move among known, open directories is a cause. |
| `LostOracle`: `last_stays` * | A live file may leave `~lost` on any night, if Sheaf records a doubt that names the snapshot before. | **Eased.** It checks neither the month nor that the doubt lasts. Could hide the loss of a last copy. Only fixed scenes follow it further. **Since:** strict again. The file leaves only after 30 days or an exclusion, and the doubt must last until a complete night. No planted fault shows that yet. |
| Longest stay in `~lost` * | Was two rounds. Is 62 days in `LostOracle`, and unbounded in the oracle of mounts. | Two rounds demanded a bug. **Eased** on mounts, where it could hide a `~lost` that never empties. **Since:** 62 days on mounts too. |
| Mounts: `test_seeds` | Each of its seeds with a deadline holds the clock, so computing and waiting for a disk cost almost no time. | **Eased timing.** Could hide a deadline that is overrun, or that strikes between calls on the source. Even seeds beyond these 96 keep the real clock. **Since:** unchanged. |
| `MemorySource` * | It tells Sheaf its clock's exact lag, which real sources estimate. | **Eased workload.** Could hide a missed change where the estimate is too low. **Since:** of a slow clock it tells only what its stamps show. Of a true one it still tells that there is no lag. |
| `test_too_many_blind_places_to_name_keep_it_until_none_is_left` * | An exclusion was added, so that the old assertion holds. | **Eased.** Could hide the loss of the moved project in the scene without an exclusion. **Since:** strict again. It runs with the exclusion and without, and demands the copy in both. |
| `Guard.ACloseThatAGap…`, `AFileThatIsOpenAndWasLastWritten…`, `AlsoInARunThatReachesItsCutsAtOnce` | An open file that the run saw no write to is now closed and listed. | **Eased on purpose,** since no clock proves it untouched. Its bytes are saved, but its rights are not. **Since:** unchanged. |
| The vault's `Model` | Empty files and lost names count. | Stricter there. **Eased** in that empty files now swell the total: could hide a missed alarm for small files among many empty ones. **Since:** strict again. Files with data have their own share. |
| `Retention.ARunThatReadOnAfterMidnight…` | A period keeps the last snapshot finished in it. The last assertion was removed. | The rule is right. The removal is **slightly eased**: could hide too many kept snapshots, but no loss. **Since:** unchanged. |
| Simulator: `keepJob` * | After a lost ledger, a job's error passes once the driver has seen the run end, even if the ledger shows it live. | **Slightly eased.** Could hide a run that comes back and fails. **Since:** strict again. |
| `test_stage_costs.py`: `seen` * | One listing after any read is not counted, not only after a denied one. | **Slightly eased.** Could hide needless listings that the summary omits. **Since:** strict again. |
| `Lost.StayForAMonth…`, `LostBehindErrors`, `LongLook`, the rest of `test_blind_places.py`, `extractOf` | Last copies stay, in `~lost` or a kept snapshot, and extracts hold them. | Rightly changed: they demanded a loss, or one way to avoid it. |
| The other `Guard` tests, `test_judge.py`, `test_main_job.py` | Present bytes, closed and listed, instead of an old copy. Two scenes of damage now also change an xattr *. | Rightly changed. `AlsoIfItsWritersClockIsDaysBehind` is new, and expects a leak that is still open. |
| `isCache`, `test_never_complete.py`, `test_through_time.py`, `test_classes.py`, the uncrossed mount's restore, `OlderRelease`, `Handover` | They follow the mended behaviour. | Rightly changed. |
| `Oracle`, `ProjectOracle`, modes of old entries on mounts, the judge's `busy`, excuses in `simulate nights`, a deposed lead's counts, removed expected failures | Fewer excuses. | Stricter. Only the new `old-ledger` workload is exempt from the count of acknowledged files. |
| The storms' checker | Refusals need a cause in the record, and `~lost` is followed. | Stricter by reading. The change for `~lost` was made without running a storm. |
| `putBack`, `Lock`, the other `Vault` tests, `test_dead_ends.py`, `test_damage.py`, `test_judge_of_last_copies.py`, `test_s3_servers.py` *, private filesystems for fixtures *, renamed fields and reasons | New interfaces or truer models. The lost ledger's allowance is still five intervals. | As strict. |

## From 03ebc63e to fc38a38a

No test was lost: each of the 12 names that are gone has a successor.

| Check | Change | Verdict |
|---|---|---|
| `simulate lost-ledger` | Changed after 21 of 9,750 seeds failed, of which three were traced. A run may begin anew if the ledger went back before it had a resume point or a shard, at a stamp of at most 2. | **Eased,** narrowly: nothing was acknowledged by then. Could hide a first point that is stored late. Timing and workload are the same. |
| `test_a_plain_user_maps_little…` | The bound of 20 MiB for a file of 40 MiB now ends at the first read. After it, 100 MiB more may be mapped, one chunk at a time. | **Eased limit,** on purpose: only a search of each range finds a writer that has mapped one page. Could hide cost, but no loss. |
| `test_a_run_holds_its_snapshot_in_the_old_format_too` | It no longer demands that a hold in format 1 has only its twin. That rule has left the code. | **Eased on purpose.** Release 0.2.0 would take such a hold for a damaged entry. |
| `test_an_object_that_is_listed_and_denied_is_waited_for` * | The outage lasts for four listings, not twelve denials. Nothing asserts any more that it was met. | **Slightly eased.** It would pass if the fault never struck. |
| `test_forget_frees_a_disk_to_which…` | This expected failure on a prepared ext4, which would still fail, gave way to a real btrfs in `test_reserve.py`. | A truer scene, but **slightly eased**: a btrfs refuses only now and then. Could hide a `forget` that fails on a full one. |
| `test_forgetting_for_one_source_reads_no_more_beside_many` | This expected failure gave way to a test that 16 configured sources cost less than four times as much as 4. | **Slightly eased.** One typed `--source` still reads all heads, and no test says so. |
| The storms' checker: modes and lists | A closed file needs its own `closed` line, which excuses nothing else. A list that could not be read excuses nothing. A listed last copy may be closed if the night before had it behind a guard. | Stricter, but for that new cause, which goes by Sheaf's own list. A snapshot whose list cannot be read is not restored then, and each failure needs a cause. |
| The storms' checker: extracts and refusals | An extract owes each living file of its projects that an earlier night had saved. Two patterns follow reworded messages. | Stricter, with a planted fault. The refusals need the same causes. |
| `simfs judge`, `may_be_closed`, `LostOracle`, the vault's `Model`, `keepJob`, `seen`, `MemorySource` | See "Since" above. | Stricter. The first two have new tests with false excuses. |
| Oracle of mounts: long rescans | A name that was saved over may be missing only if its directory is listed. No error from before a rescan outlasts it. | Stricter. |
| `Oracle::checkSecrets`, `Guard.AlsoIfItsWritersClockIsDaysBehind` | A slow clock is no excuse. `SHEAF_ALL_SECRETS` turns the full check on. | Stricter, but CI does not set that variable. |
| `simulate nights`, `EqualNights` | Files stay open across aborts and outages, and in a third of the seeds from before the first night. `EqualNights` tells open files only after a day on which a log had no reader. | Stricter. It deals the simulator's seeds anew. |
| `test_restore_seeded_users.py` | Any stop may be orderly, overlays must mend untouched trees, and another cache may go on at any time. | Strict again. |
| `ARepairNeedsRoomForOneFile` | After it failed, its quota left out the census. That was undone. | As it was. |
| `test_lustre_mock.py`: an old file that stays open | The expected failure passes, with the default of `--rescan-every 7d` in the place of 0. | Rightly changed: 0 turns off the check that finds the file. |
| `test_late_machines.py`, `test_a_removal_that_was_cut_short…`, `test_a_sound_version_outlasts…`, `versions` of a path that only an extract has *, the flood of backdated snapshots *, shares without blocks *, `Handover` | A fast clock alone ends no night, a key with a version stays listed, a damaged newest snapshot can be forced out, and so on. | Rightly changed: they demanded the old behaviour. Forcing out a sound newest snapshot is still tested to fail. |
| `test_an_upgrade_into_a_new_ledger…` | This expected failure demanded a record in the old ledger. `Upgrade.SurvivesAKill…` demands a tombstone in the store. | Rightly changed. No test in CI shows that an older release stops there. |
| `test_joiners_owners.py`, `test_misplaced_list.py`, `test_known_damage.py`, `test_restore_hidden_writes.py`, `test_pulls.py`, `test_class_history.py`, `test_check_misses_nothing.py`, `ManyMoves`, other removed expected failures | They demand the mended behaviour, most in more scenes. | Stricter. Two new scenes are expected to fail: a write before the rename on simfs, and a cloned btrfs. |
| `simulate old-ledger` | Its operator first finishes a night that the old ledger shows as decided, and repeats a refused `forget` once. | As strict. The second `forget` must pass, and each night is judged as before. |
| `simulate lost-link`, `test_a_young_file_is_proved_once…`, `ReusedId`, `Lock`, an erased file that is open in a mount, `test_erase_reach.py` *, the units' settings * | Only the machine that is cut off fails, originals get blocks of their own, and other truer fixtures. | As strict. |

## From 4daddcef to aade1b69

The first form of the [rule of witnesses](a-witness-for-open-rights.md) was undone after this reading, and the first three rows with it.

| Check | Change | Verdict |
|---|---|---|
| `simfs judge`: `lacksWitness` | What has changed may be closed below a directory that was unreadable, or that moved with no record. Until a source's first complete snapshot, so may untouched files, and a pending directory counts as unreadable. Any closed directory may be root's. | **Eased.** Could hide a needless loss of rights and owners in most of a first backup of several nights. |
| Oracle of mounts: `may_be_closed` * | A listed entry may be closed if it was touched in a cut night, even with a log, or moved in a night without one. | **Eased.** A move among open directories is a cause again. Could hide a needless loss of rights, but not of untouched files. |
| `Oracle::checkSecrets` | It always runs, for all versions and five users. It excuses a version if the night lacks records, its way has had two changes, and part of that way cannot be asked about. | Much stricter. The excuse is wider than its proof: any two changes count, and it holds on all later nights. Could hide a leak that outlasts its night. |
| `simulate nights`: `rescan_lacked_log_` * | The root may be unproved on each later night of a rescan that lacked a log on one. | **Slightly eased,** with a true cause. Only the root, with no error. Could hide a needless `partial`, but no loss. |
| Simulator: `keepJob` | A job may fail with the very words with which `heads()` refuses at that moment, once the driver has seen its run end. | **Slightly eased.** Sheaf's own code is the judge, so it could hide a false refusal. |
| `simulate nights`: `prepared()` | A blackout also ends the preparing of a restore, which is then repeated. | Rightly changed: no command outlives a power cut. |
| `simulate lost-ledger`, `old-ledger` | No run may begin anew. Acknowledged files are counted, less those withdrawn. Every segment must exist, and later nights must follow the log. | Stricter. The old faults are drawn as before. |
| `test_hung_calls.py` | It no longer keeps other load away. | Strict again. |
| The storms' last `check` *, `test_tape.py` * | They pass `--skip-offline`, which was the default. Without it, exit 3 is demanded. | As strict. |
| `test_a_log_with_opens_spares…`, five tests of "could bring back", `test_a_damaged_entry_stops…`, `test_classes.py`, `test_a_lost_manifest…`, `test_a_sound_version_outlasts…`, `Handover` | They demand a server's restart, a clean pull, the extract, or the bytes in `~lost`. One of the five is gone, and a former expected failure has its scene. | Rightly changed: they demanded the old behaviour. |
| `test_a_damaged_version_hides…`, `test_damage_that_a_comparison…`, `test_tiny_files…`, `Lock.ItGoesOn…` | Digests now tell equal small files, so the scenes change the bytes or take `--full`. Spent ballots are removed first. | As strict. The assertions are the same. |
| `NightsThatGain`, `Publishing`, `PrivateBytes`, `UnsureRules`, `test_restore_seeded_users.py` *, other removed expected failures | More scenes and seeds. | Stricter. |

## From aade1b69 to 9fd7c235

No test was lost without a successor. `simfs judge` and the oracle of mounts are unchanged.

| Check | Change | Verdict |
|---|---|---|
| `simulate nights`: a late rescan | On a source like Lustre, a night with a deadline may be `partial`, with that note. | **Eased.** It asks neither whether the deadline struck, nor whether the note is there. Could hide a needless or unexplained `partial`, but no loss. |
| `ALookupThatIsCutShortMakesNoBlindPlace` | Its three seeds are the same, but most seeds now draw other scenes. | **May be eased.** Nothing asserts that they still meet the scene of their bug. |
| `simulate erasures`: a repetition by owner | "Erased" passes for "absent" once that owner has had an excluded name in a directory that stayed. | **Slightly eased.** It does not ask whether a night has recorded the pattern since. Could hide a false receipt. The rows are still compared. |
| Storms: extracts * | An extract may have further files of any directory, three levels down, that is not wholly listed. | **Eased,** beyond its cause: that directory need never have been in the class. Could hide another project's files in a long retention, but no loss. |
| Storms: `has_ended` * | A backup that has published may count as open if it was cut, and its summary has no stages. | **Slightly eased,** with a true cause. Half of that is Sheaf's own word. Could hide a false refusal of `erase`. |
| `test_a_new_access_acl_is_saved` * | Its expected failure is gone, though it would still fail. Two scenes with a cause took its place. | Rightly changed, if [that reading](bugs/filesystems/an-acl-that-lustre-did-not-log.md) of Lustre's source is right. It was not checked again, and no real Lustre was run. |
| `simulate erasures`: the last pull | It is new, and may lack only what was erased. | Stricter. But any refusal passes, and it does not demand that the erased stays out. |
| `keepJob` | A job may fail in three ways, each by the simulator's own record. A run that `revived-run` has given up may fail in any way. | Stricter, as only that new workload gives runs up. It found [a false "the run has ended"](bugs/engine/a-forgotten-run-said-to-have-ended.md), in 2 of 3,000 seeds. |
| `simulate nights`: open files | Every seed holds files open from before the first night. Three sevenths of the sources are as Lustre, and the rest name their open files. | Stricter. It found [a stale file under `complete`](bugs/changing-trees/a-stale-file-that-left-its-name.md), in 3 of 6,000. |
| `simulate nights`: errors and unproved nights | No error from before a rescan outlasts it, and none comes back. Unproved takes a rescan that lacked a log, and a changed directory. | Stricter. |
| The model of erasures | It compares the excluded names too. | Stricter. Its rule for them was taken from Sheaf, so it cannot show that rule wrong. |
| Storms: `closed` | In a complete night with a log, only a file that was made or replaced has a cause. | Stricter, with a planted fault. It was tried on one record. |
| `test_new_mounts.py` *, `test_erased_names.py`, `test_sifted_pulls.py`, `test_a_short_night_waits…`, `test_joiners_owners.py` *, `test_outages.py` | Six expected failures now pass, most in more scenes. A copy that is behind may no longer refuse. | Stricter. A plain user's remount is skipped before Linux 6.8. |
| `test_symlinks_swapped_in…` * | It restores again until it has swapped a link. | As strict: every round is judged. But the swaps reach only a restore's last moments. |
| `tests/upkeep/site.h` * (since 4daddcef) | Its snapshots record the default exclude rules, and not empty bytes. | As strict. No backup records empty bytes there. |
| `kill_after_rename` *, the Lustre mock's first record *, other fixtures | Truer scenes. | As strict. |

Three of these were tightened afterwards, as that reader proposed. Another reader confirmed the first two, and noted that any deadline still excuses `incomplete`. A late rescan needs its note and a deadline that struck. The last pull may be refused only for other names, after `--keep-elsewhere`. A storm's extract may have further files only of a directory that was in its class.
That reader also accepted two more: `MemoryFilesystem::wasPublic` now goes by each user's rights, and `Erase.ThatHasStoppedBeforeAnEntryHoldsUpNoRestore` demands that the restore's hold stays.

Two checks failed on the merged fixes, and were judged wrong.
- Seed 525 of `Churn.KeepsThemWithFanotifysLog` closed a stand-in. Its name belonged to a file that had changed, which is a cause, but the oracle looked for changes under the made-up id. It now asks for the file that had the name. A second reader found that too loose, so such a copy must also have been closed or guarded the night before.
- The shared mount's seeds bind a home over its own changing files. That makes [one night `partial`](bugs/mounts-and-views/moves-beneath-a-mount-that-is-not-new.md), and the test had demanded exit code 0 in passing. It now allows that one reason, in those seeds, and demands that the next night is complete. Its checks of who reads what are unchanged. On the partial night itself, users could read less than in the source.

The second form of the rule of witnesses was read at 5abff3ed. It was never merged, so neither were these two changes.

| Check | Change | Verdict |
|---|---|---|
| `Oracle::checkSecrets` | It always runs, for all versions and five users. Without a log's records it excuses two changes of a file's way, or one if work is pending or no id can follow. It also excuses the owner of a closed directory. | Much stricter. But any pending work counts, where the limit names only a backup that is cut as it ends. An excused version stays so in later snapshots. |
| `WithoutRule.AKnownSeedFails` | Five of its six seeds are new. | As strict. Each must still fail without its rule. |

## What is still eased

Worst first, with the easings from before b7fa57a1. The numbers are those of the first review of 0.5.0.
Of its items 49 to 60, these are strict again: `busy` for untouched files (50), last copies in `~lost` (51), what an extract owes (52), modes of old entries (53), a deposed lead's counts (58), `test_hung_calls.py` (59) and saved-over names (60).

| Check | What it lets pass | Could hide |
|---|---|---|
| Secrets (49) | Mounts and storms have no such check. The seeded oracle checks only writes after the cuts, with a whole log. `Secrets.*` and `KnownLeaks.*` check all, and expect some failures. | Private bytes at an open path. Nothing checks that the next whole backup drops them. |
| Open files (56) | `EqualNights` tells of open files after a gap, as simfs does. No seeded test has both gaps and a source that cannot. | A stale file under `complete` after a gap on Lustre. Fixed scenes on the mock cover that. |
| Clocks | Mounts hold the clock. `MemorySource` has no doubt of a true clock. | An overrun deadline, or a long rescan that ends unproved. |
| Causes of `closed` (54) | Storms take any change or move in a night that is short or has no log. Mounts take any `chmod` of a directory above. The judge takes any earlier move of what a short night skipped. Those two also take a lost link. | A needless loss of rights, though listed. |
| Refusals (55) | The storms need a cause for each. But near an `abort` any message with that word passes. | A dead end. |
| Excuses for `partial` (57) | A long rescan may repeat an error of one of its own nights, as its snapshot is of its beginning. | A `partial` whose cause has ended. |
| `simulate old-ledger` | A run may end with one acknowledged file less for each name that left the source after the ledger had gone back. | A count that is slightly too high. |
| The full btrfs, three seeds of `simulate nights` | They do not assert that their fault struck. | The return of those bugs. |
| On purpose | `Guard` closes open files that it saw no write to. A vault's policy alone keeps what 0.4.0 copied. Holds in format 1 show to 0.2.0. | Only what that says. |
| Costs | `Retention`'s removed assertion, a plain user's mappings, and `forget --source`. | Too many snapshots, mappings or reads, but no loss. |

After the second reading, the test of denied objects got its assertion back, and the storms' excuse near a lost ledger was narrowed to the messages for that. Nobody else has read the first of those changes.
