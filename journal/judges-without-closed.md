# Judges without `closed`

Release 0.6.0 altered the rights of entries that might have been read in a private place, and every checker had [learnt to accept that](judging-closed-entries.md). So none objected when a `complete` night closed a group's untouched files.
A backup no longer alters rights. This page lists what each check lost and gained with that, so that a reader can confirm that none accepts more than [the promises](../docs/promises.md) do.

## The checkers

| Checker | No longer accepts | Now accepts | Planted fault |
|---|---|---|---|
| `Oracle`, in the C++ tests and the simulator | A closed entry at or below anything touched, and any at all in a night that is not `complete`. Each record's owner, group, mode and ACL must be ones that its object had together, under every verdict and kind of id. | Leaks outside the guard's promise: see below. | `TrueRights.TheOracleObjectsToAnyThatWereMadeUp` |
| `simfs judge` | A `closed` line. A mode without others' rights, a dropped ACL or root as owner. `lacks_attributes` with earlier xattrs. `busy` for a file that was only moved or opened. Any attributes of a removed directory: it must be root's and 0700, or true. | `busy` for any file that was made during the run. One that was written always passed, and an empty one only if it was hidden. | `test_only_what_was_written_may_be_held_back_and_nothing_may_be_closed`, `test_a_last_copy_may_not_be_closed_to_others` |
| The oracle of mounts | A `closed` line. A closed mode for what is listed so, and for any old copy. 0700 for anything but a directory that shows no sign of having been read. The mode of another file that had the path. | 0700 for a directory that was removed before it could be read, and is listed as `vanished`. Seed 710036 met one, which holds a name that slipped; the other checkers knew of those. | `test_nothing_excuses_a_mode_that_it_never_had` |
| Storms | Any other mode than the file's own, and now in every restore: of extracts, from the vault, and in `~lost` too. | Nothing | Three plants of the kind `mode` |
| `test_main_job.py` | A restore's remarks on rights and xattrs. | Nothing | |

**Older rights.** A directory that was opened may keep its older rights while older entries lie below it. `simfs judge` and the oracle of mounts accept that only if it is listed as `older_rights`, really had those rights, has wider ones now, and has something pending or unreadable below it. Each has a test with a planted fault for each condition.

The seasons did not look at the rights in a snapshot that is not `complete`. Now each entry needs a mode and owner that something with its contents had. A directory that was never read is still root's and 0700, and must be listed.

**Extracts in storms.** An extract must have each file that an earlier night had, unless that was saved over since. Storm 9104 objected to a file that had been saved over just before three short nights, which all kept the dead file's copy. Now the version of the copy decides for a short night. The check of last copies already left out every file that was ever replaced.

## Secrets in `Oracle`

It used to fail any version that was written after the cuts, had never been public, and was public in a snapshot with a log. Now it holds the guard's promise. The version must show to somebody whom the source kept out, and:

- The file had one name, lay in the source, and was made or opened after the cuts. In Lustre's logs only a close counts, since they have no opens.
- It was written below a directory that is not open to all, stood unchanged and in place all night, and is not above it in the snapshot.
- Its clock agrees with the log's. The mock's times have whole seconds, so with a local log the first two seconds of a run do not count.

`SHEAF_ALL_SECRETS`, which asked for a rule that no live scan can keep, is gone.

**Wrong guesses.** Without the condition that somebody gains, one seed in 20 failed: those were files that had come out again. Seven more in 4,000 had a handle that was still open on Lustre, a lagging clock, an excluded directory on the way, or a night shorter than a second.

## Tests that expected closing

| Test | Was | Is |
|---|---|---|
| `LostBehindErrors.KeepTheirModeIfTheyComeBackUnread`, `SilentServers.ALastCopyKeepsItsModeWhereverItGoes` | A last copy that leaves a private directory is closed | It has its true mode |
| `SilentServers.NightsSaveWhatTheyReach…` | No last copy is public that was not | That check is gone: what is listed as kept may be older than the rights above it |
| `SilentServers.ANameThatCannotBeLookedUp…`, `MovedInACutNight.WhatIsWrittenAfterTheCut…` | The entry is closed | It has its true mode |
| `MovedInACutNight.WithNoTimeToLookUpTheOldNames…` | New bytes at an old name are closed | They have true rights, and the night is `incomplete`. With time for the lookups they are never there. |
| Two tests of a live mount below a view | A directory above it that became private is closed | It has the view's mode |
| `UnsureRules.AMarkerThatComesAfterTheListingLeavesTheFilesOut` | An expected failure | Gone, since that is a limit |

`TrueRights.*` has five plain nights that 0.6.0 got wrong. Four are cut at every other call. All five fail on 0.6.0.

## Records that 0.6.0 closed

`tests/fixtures/release-0.6.0/closed` has three such snapshots by that release, with their sources: a simfs and an ext4. They restore with exit code 3. The next night saves the true rights, by log, by rescan, and from a list that names nothing.
One that cannot be read stays listed. No change to the backup was needed, since 0.6.0 marked each such record as unsettled and owed it a visit.
