# Checks that changed for 0.7.0

Somebody who had written none of them read the changes to tests, oracles and judges since 0.6.0. The authors' own lists are in [judges without `closed`](judges-without-closed.md), [the one guard](true-rights-and-one-guard.md), [the clock](a-clock-for-system-tests.md), [sifted pulls](sifted-pulls.md#guesses) and [the fence](bugs/stores/a-full-store-had-no-room-for-a-fence.md).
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

## The third reading: stores, restores and the short queue

A third reader took the changes that came with late requests, the veil, the short queue and a site's commands.

| Check | Verdict |
|---|---|
| The storms' extracts, which may now have files from `~lost` | **Wider, as the promise is.** Planted in `check_equal`, these are still caught: a stranger from `~lost`, a leaver's file from the tree, another version, and a dropped file of the class. It also lets pass a file that came into a leaver after that had left, which `test_class_history.py` forbids in its scenes. It demands none of the new files; `check_extract` does. |
| `test_class_history.py`, no longer expected to fail | Stricter. It has three endings, says which extracts have the file, and forbids strangers. |
| `test_outages.py`, with `--stop-at 8s` | The new rule, with the same exit code. No test lets the hour without a deadline run out. |
| The upload that must not be aborted | As strict. Only the witness has the excepted name, and it is never completed. |
| Prune's `bytes_freed`, without `prunes/` | As strict. The sum is still exact, and the bound on the repository's size counts that folder. |
| Excerpts in over half of the seeds | The same at 20 seeds, and stricter above. |
| The simulator's three new faults | No limit or oracle changed. But seeds with timeouts take other paths, so one that was kept for a rare scene may miss it. |
| `takeover`, whose watcher skips resume points | Those are no shards' records. The limit is the same. |
| `straggler`; `Window.UsersHardlyNotice…` | Stricter: 20 s for 60, and shares of 0.85 and 0.75 for 0.75 and 0.6. The mock server now counts busy time, which is the same with even service times. |
| The gentle run on a quick server | Another scene. The old one demanded a cost, a share under 0.95. The new one demands the gain, half the users' p99. Nothing holds the gentle pace on a server of two slots. |
| Read-back in order; the restore to Lustre; syncs; `TaskRunner` | The same demands where the files now lie. The first waits for a call instead of a count, and the second has both its old and a veiled case. |
| The simulated users of a restore | As strict without an order. Only an edit after a hand-over is left out of `kept`, and it must still survive. With an order, nobody edits a file before its turn. |
| `short-outage`, whose tree was doubled after one seed of 100 had failed | The limit is the same, and a machine with nothing to steal is rightly idle. That cause was not reproduced by the reader. |
| simfs's fence, and the ctime in a write's answer | No price changed. But the answer saves a restore one data operation a file, so figures from before it do not compare. |
| The storms' rows of `projects`; their new faults | Only lines of the type `mass_change` are skipped, and no storm judges those. Old seeds take other paths. |
| The late `mkdir` | Stricter: it must pass where the target checks fences, and is still expected to fail on a mount. |

## Three late ones

Each was read by someone who had not changed it.

- `ManyMoves` now lets the run's first second pass while the log is read. No assertion has changed, and the name that it requires shows that the moves are late again.
- `test_trace.py` compares the sampled shards only with those that ended before a job's last sample, since jobs are killed at the run's end. It is still an equality, and requires at least one.
- A new requirement, that a first backup writes each directory's sums once, has moved to the test whose sums take many stages. Both tests keep all that they had before it.

## The fourth reading, with planted faults

The reader had written none of these. The faults were planted in a separate build, each behind a variable of the environment.

| Check | Planted | Verdict |
|---|---|---|
| `test_trace.py`, as above | A shard that is not counted; counts that are not reset; no last sample | **Eased, and tightened.** The third passed it, and failed its old form. A run with one job now has to sample all of its shards, and failed in 7 tries of 9. |
| `EndOfWalk`: excerpts in over half of the seeds | No excerpts; excerpts in exactly half of 20 seeds | As strict. Both fail. |
| Rescans under churn, whose waits no longer count towards their 300 s | Rests that last three times as long | **Eased.** The waits are by design, and a hang still fails, at 780 s. But none of the 549 tests of backups in C++ noticed that plant. `ServerClocks.AStillTreeWaitsForYoungStampsOnceAndAtMost35Seconds` does. Only the 780 s bound the pins. |
| A paused or killed job must be named in a takeover | A wrong name; no successor | Stricter. The two tests fail with both. That of a hung mount, and the tests of jobs on the virtual clock, were only read. |
| A small file through the mount: 45 operations for 39 | | **Eased, as [the design costs more](veil-on-parallel-filesystems.md).** That is 1.55 times the plain calls. It still fails at 0.6.0's 51, but only the benchmark holds the aim of 1.35. |
| 20 seeds for 60 under the sanitizers | | **Eased,** by 25 lines and 77 branches of `src`, by its author's count. |
| A live CephFS may be unproved | | Eased to the promise, which never gave `complete`. A quiet night must now follow, and be complete and identical. |
| `--delete` among users: a name that comes back as a link to an edited file | | The manual's rule. Both names must have been one file in the snapshot, and be one now. |
| Late parts in `test_late_requests.py` | | The new rule. AWS must still get one twice, and MinIO now must not. |
| A linked name that moves between two lookups | | Twice the seeds, and a second history. The file may now be absent, where that threw before, but only from a snapshot that lists something or is not `complete`. It does not ask that this file be the one listed. |
| The veil's tests | | Those that went had code that went. The pauses in each call have a third kind of target. |
| An outage at every fourth write; `first_commit` by the record's order; `show_upload`; the slow abort; cheap keys; the summary's new words | | As strict, or stricter. |

The storms' [one new excuse](bugs/changing-trees/an-unlogged-move-and-a-look-at-the-old-name.md) was read by somebody else, who found it as narrow as the limit.
