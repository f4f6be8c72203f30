# Checks that changed for 0.6.0

A test may be replaced only by one as strict, and no fault test's limits, timing, workload or seed may be eased.
A model who had not written the changes read those to existing tests and oracles, from b7fa57a1 to 03ebc63e, and ran nothing.
So "could hide" says what a check would let pass, not that Sheaf does it. A star marks a change that its authors had not listed.

| Check | Change | Verdict |
|---|---|---|
| `test_helpdesk.py` * | New tests took the file's place. None of its 14 earlier tests is left under its name. | **Eased.** Could hide wrong owners and ACLs from `--map-uid`, an overwrite by `--suffix`, a dry run that writes, and wrong answers of `explain`, `find` and `diff`. They were then put back unchanged, and pass. |
| `simfs judge`: causes of `closed` | Widened twice after failures that were not traced: any hidden file, and any move below a closed, changed or unknown directory. Any entry that may be closed may also be root's, with any mode within 0700. | **Eased.** Could hide a needless loss of rights or of the owner, and wrong owner's bits. It never asks whether the owner was shut out. |
| Oracle of mounts: `may_be_closed` | Was a moved directory. Is now any listed entry at or below a move or any `chmod`, and any listed entry of a snapshot that is not complete. | **Eased.** Could hide untouched files that lose their group's and others' rights without cause. |
| `LostOracle`: `last_stays` * | A live file may leave `~lost` on any night, if Sheaf records a doubt that names the snapshot before. | **Eased.** It checks neither the month nor that the doubt lasts. Could hide the loss of a last copy. Only fixed scenes follow it further. |
| Longest stay in `~lost` * | Was two rounds. Is 62 days in `LostOracle`, and unbounded in the oracle of mounts. | Two rounds demanded a bug. **Eased** on mounts, where it could hide a `~lost` that never empties. |
| Mounts: `test_seeds` | Each of its seeds with a deadline holds the clock, so computing and waiting for a disk cost almost no time. | **Eased timing.** Could hide a deadline that is overrun, or that strikes between calls on the source. Even seeds beyond these 96 keep the real clock. |
| `MemorySource` * | It tells Sheaf its clock's exact lag, which real sources estimate. | **Eased workload.** Could hide a missed change where the estimate is too low. |
| `test_too_many_blind_places_to_name_keep_it_until_none_is_left` * | An exclusion was added, so that the old assertion holds. | **Eased.** Could hide the loss of the moved project in the scene without an exclusion. |
| `Guard.ACloseThatAGap…`, `AFileThatIsOpenAndWasLastWritten…`, `AlsoInARunThatReachesItsCutsAtOnce` | An open file that the run saw no write to is now closed and listed. | **Eased on purpose,** since no clock proves it untouched. Its bytes are saved, but its rights are not. |
| The vault's `Model` | Empty files and lost names count. | Stricter there. **Eased** in that empty files now swell the total: could hide a missed alarm for small files among many empty ones. |
| `Retention.ARunThatReadOnAfterMidnight…` | A period keeps the last snapshot finished in it. The last assertion was removed. | The rule is right. The removal is **slightly eased**: could hide too many kept snapshots, but no loss. |
| Simulator: `keepJob` * | After a lost ledger, a job's error passes once the driver has seen the run end, even if the ledger shows it live. | **Slightly eased.** Could hide a run that comes back and fails. |
| `test_stage_costs.py`: `seen` * | One listing after any read is not counted, not only after a denied one. | **Slightly eased.** Could hide needless listings that the summary omits. |
| `Lost.StayForAMonth…`, `LostBehindErrors`, `LongLook`, the rest of `test_blind_places.py`, `extractOf` | Last copies stay, in `~lost` or a kept snapshot, and extracts hold them. | Rightly changed: they demanded a loss, or one way to avoid it. |
| The other `Guard` tests, `test_judge.py`, `test_main_job.py` | Present bytes, closed and listed, instead of an old copy. Two scenes of damage now also change an xattr *. | Rightly changed. `AlsoIfItsWritersClockIsDaysBehind` is new, and expects a leak that is still open. |
| `isCache`, `test_never_complete.py`, `test_through_time.py`, `test_classes.py`, the uncrossed mount's restore, `OlderRelease`, `Handover` | They follow the mended behaviour. | Rightly changed. |
| `Oracle`, `ProjectOracle`, modes of old entries on mounts, the judge's `busy`, excuses in `simulate nights`, a deposed lead's counts, removed expected failures | Fewer excuses. | Stricter. Only the new `old-ledger` workload is exempt from the count of acknowledged files. |
| The storms' checker | Refusals need a cause in the record, and `~lost` is followed. | Stricter by reading. The change for `~lost` was made without running a storm. |
| `putBack`, `Lock`, the other `Vault` tests, `test_dead_ends.py`, `test_damage.py`, `test_judge_of_last_copies.py`, `test_s3_servers.py` *, private filesystems for fixtures *, renamed fields and reasons | New interfaces or truer models. The lost ledger's allowance is still five intervals. | As strict. |

Some older easings remain. `Oracle::checkSecrets` still runs only with a whole log, and only `private_bytes_test.cpp` uses the full check.
Storms compare an extract only with its snapshot. `simulate nights` holds no file open across a gap in the log.
The oracle of mounts still lets a long rescan lack a name that was saved over.

Nobody has read three changes to tests that are themselves new. The operator of `simulate old-ledger` was changed twice after failing seeds.
In the seeded test of users beside a restore, only the first stop may be orderly, and overlays skip the check that untouched trees are mended.
