# Checks that changed for 0.7.0

Somebody who had written none of them read the changes to tests, oracles and judges since 0.6.0. The authors' own lists are in [judges without `closed`](judges-without-closed.md), [the one guard](true-rights-and-one-guard.md), [the clock](a-clock-for-system-tests.md), [sifted pulls](sifted-pulls.md#guesses) and [the fence](bugs/a-full-store-had-no-room-for-a-fence.md).
Of `Guard.*` and `PrivateBytes.*`, which were rewritten with their mechanism, only the scenes' names were compared.

## Eased, and now tightened

| Check | What it let pass | Now |
|---|---|---|
| `simfs judge` | `busy` for any file that was made during the run, even an empty one in an open directory | The file or a directory above it must have moved, or such a directory got new rights. |
| `ClosedOnce.*`, deleted | Nothing tested that a closed copy of 0.6.0 stays listed under the file that inherits it. | `test_closed_by_an_old_release.py` does. |
| Root's 0700 for a directory that was never read | No checker asked whether the last backup had read it. | The census does, for each that still exists at its place. |
| The erasure model, already in 0.6.0 | Any outcome where it expected nothing, once some erasure had met a hold | It works out that outcome, and [knows the trails](trails-of-erasures.md). |

The census's new check first had no exceptions, and met two. A file without contents that vanishes gets a record of 0700, of which nothing is restored. And a directory that is removed before a rescan reads it is root's, 0700 and `vanished`, though the last snapshot had its rights. Those might be wider than its last ones, so that stays.

## Weaker, since a promise has changed

| Check | Verdict |
|---|---|
| Secrets in `Oracle`, `SilentServers`, `MovedInACutNight` and the tests of views | They hold the new promise, and the census holds the rest of it. Each demands true rights in the place of closed ones. |
| Older rights of an opened directory | Only rights that it had, only if listed, and only above unread work. `still_changing` excuses no attribute in `simfs judge`. |
| `test_new_mounts.py` | What went needed the look beneath mounts. One such scene was run again, a renamed file beneath a new mount of a file. It is dropped now, and [the limit](limits-without-a-fix.md) covers that. |
| `test_joiners_owners.py`; `saved_without_one_user` | The sample replaces the questions. The fixture now has to dodge the sample, and demands the same. |
| Open runs of older releases | They are refused, and must stay the same to the byte. Nothing resumes one any more. |

## As strict, or stricter

| Check | Verdict |
|---|---|
| The exit codes of pulls | The model and the drawn test work out each, and fail both ways. They no longer accept a refusal. The storm's checker knows only that a guess needs an erasure, and that code and verdict agree. |
| Exit code 4 for 1 while a server is down; `--force` for a snapshot that owes an extract | The new rules, with the same messages |
| `revived_run_test.cpp` | It revives the run at every call instead of one, through the backup's real ending. That the prune stops was a means, and is no longer demanded. |
| Extracts in storms | The new exception is only for the copy of a file that had been saved over. The night that saves its successor still counts. |
| Modes in storms, seasons and mounts | No closed mode passes. The seasons' check is new and coarse: a directory may have any directory's rights, and root's 0700. |
| Tests on the clock | The limits are the same numbers. A hurried clock might meet a least duration by itself, so the five cases that measure a cap were run with none, or a higher one. All failed. |
| `test_a_rescan_under_churn` | More seeds, but **slightly eased**: no test has both the full rests and a base that was saved under churn. That took 517 s. |

## The second reading: nights, users and filesystems

Another reader took the changes that came with errands, the swinging window and the new rules for Lustre and `~lost`.

| Check | Verdict |
|---|---|
| `Window.*`, rewritten | **Eased, and restored.** Surging users, a slow server under `--greedy`, and a network that stalls a fifth of the time had gone. The first [failed](the-swinging-window.md#a-greedy-run-among-surges). `Width.*` went with its class. |
| `LostOracle::isGivenUp`; two `Lost` tests that now keep files for ever | The new promise. The oracle objects to a file that goes early, and to one that stays. But no seed of `EqualNights` lasted long enough for the rule, so only the scenes of `Lost` hold it. Like the product, it counts [no old mount point](when-a-lost-file-counts-as-deleted.md) as blind. No test has the count begin at an upgrade. |
| The erasure model's sharers | As strict. It demands exactly the versions that the manual names. |
| The storms' `missed_changes`, and two refusals | Each needs evidence in the record. The first and `forget`'s have a plant. An unlogged change is owed only once a night itself says that it has looked, so the simulator alone shows a rescan that never advances. |
| The plant of a miscount | It now picks a snapshot in which it can show. |
| `simulate nights`: late rescans, and a walk after an unlogged name | Only in the new scenes, with their cause shown. One Lustre site in nine now has 0.6.0's mask and no list of open files. A second seal is no longer a required event, but a planted bug needs one. |
| `MemorySource::parentOf` | True to both real sources. It never fails, so no seed has the guard without that answer. |
| `Churn.RareSeedsOfLustre` | The same seeds, but their calls are dealt anew, so they may miss their scenes. |
| A migrated tree on real Lustre, whose test now drops caches | The client's own fault, which the manual names. |
| Twins under `seal/audit`; rows named `sweep`; a missing checkpoint; a lost record in a log that was left behind | The same demands, in the new places. |

The storms' `stayed_in` now visits each directory once. A second reader found that both forms ask the same: whether every fixed path that can be reached by the file's parents lies in the project.
