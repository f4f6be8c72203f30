# No new bytes under a name that the log says was left

**Replaced** in 0.7.0 by [true rights and one guard](true-rights-and-one-guard.md). No entry is closed any more.

**The problem.** A review of 0.4.0 moved a project of 300 files into a 0700 directory during the phase "refreshing", and wrote to them there. The night was `complete` and listed nothing, and
after a restore `nobody` read all 300 at the old path. The snapshot has the names of the instant between its cuts, and the catch-up reads contents after that, by id.
[A cut night](bugs/changing-trees/new-secrets-at-an-old-place.md) had the same leak for moves before the cut.

| Option | Result |
|---|---|
| Close the mode of whatever moved late, as a cut night does | Tried in the review. It ended the leak, but `simfs judge` failed all 4 nights under churn, with 203 to 337 wrong modes each. A `complete` night would restore wrong rights. |
| Hold back each file that was written late below anything that moved late | Not built. A job that renames its directory and writes all night would never be saved. |
| Take the cuts again | Not built. A busy site never comes to rest. |
| Hold it back only if it has gone behind a closed directory | Chosen. The promise already lets a file that is written during the run be listed. |

**How** (`backup/catchup/guard.cpp`). One stage runs when all names have their places. From each late place of a file's ancestors it searches upwards, and stops at the directories
above the old place, so that a move within a closed home costs nothing. It runs after arbitration and not before, since before it the direction of a move is unknown, and a file that is published from a private
temporary directory every second would never be saved. That costs one table, which keeps the ranked marks.

The same stage now closes what stays at an old name whose lookup failed or was put off. The first patch did that inside the lookup. It also closed what then got its new name, a later reading of a large file could
undo it, and the next night opened the directory again, since the record of the move was used up. The carried name now has the object's id with it.

**What the oracle found.** All directories of the filesystem in memory were 0755, so no seed could see a leak. Now one in seven is 0700, chosen by its id so that old seeds keep their draws. In 4,000 seeds:

- A file that is born between the two cuts is not newborn, and its birth counted as no write.
- A file that is stored as `name~id` has no record of leaving that name.
- A successor takes its name late, whenever it was read.
- To drop what came from outside lost files in 4 seeds: what arrives between the cuts may hold things that were in the tree all along. So can a directory that arrives later, if a successor
  takes a place in it. Only files that arrive later are dropped, and such a directory is closed and listed.
- A coarse clock hides a write through an open handle. So a file that the log shows open counts as written, unless it has been idle since 10 s before the run.

**What the judge found.** `simfs judge` objected to a few such files in short nights under churn: they had changed in some other way, or were only open. To believe a time before the run, unless the log's own times were as early, was built and
taken out again. The clocks of simfs's servers differ by up to 4 s, as a real site's may, so it would have leaked. With no limit at all, 3 of 10 seeds then failed for files that had been idle for over 5 s, most likely under handles that the last night's churn had left. The judge now accepts `busy` for such a file only if something above it has moved or changed its rights. It also accepts a closed mode
for what has left a directory that failed, as it did for one that is pending. And it called a restored file torn that was a stand-in: a new file with two links was held back, and one of its names kept the copy that
it had. The judge had never met one in a restore.

**Without the late records.** A tester then stopped a night during "refreshing", and `abort --keep` published 52 secrets: no log could be read after the bytes were. Such a run now closes each file that is dated after its cut. To go back
to the last version would undo what a checkpoint has acknowledged.

**A handle that was long closed.** In seed 9415289 of `Closing.Each*` a gap swallowed a close, so the file counted as open for good. It was written seconds before a run, its directory left the source
during the run, and it was held back though nobody had it open. Now the 10 s before the run count only if one of tonight's records shows the handle (`kSeenOpen`). With an old count alone, the time must be in the run's
first second or later. simfs tells its open files each night, so it keeps the whole slack. The price is on Lustre with `OPEN` logged: a write through a handle from an earlier night is missed if a slow clock dates
it before the run, as it is with the default mask. To drop the counts at a gap was not built, since Lustre would stop looking at files that are still open. Nor was a second count for what is older than a gap, which every snapshot would have to store.
The oracle had excused seed 9300350 for the same cause, and now excuses only a time from the run's first second on. A file that is truly open, and was last written within 10 s before the run, can still be held back untouched.

**The slack went after all.** A check on the real programs showed what that last sentence means. 100 new files were written, synced and left open just before the run, and an ancestor got `chmod 750` during the
catch-up. The night was `complete`, and restored 0 of them. Within the slack, an untouched file and one that was written under a slow clock give the same answers, so one promise had to yield:

| Option | Outcome |
|---|---|
| Hold it back, and make the night `partial` | Not built. Any busy site would be `partial` now and then, for a file that could have been saved. |
| Store it, closed to all but its owner | Not built. An untouched file would come back with another mode. |
| No slack before the run, as for Lustre's times | Chosen. The promise about untouched files is the first. A leak now takes a slow clock, and a move and a write within its lag of the run's start. It also deletes the mark that told old counts from new. |

The oracle no longer excuses an open file whose ctime is before the run. At first a logged opening or close still counted whatever the times said, since that needs no clock. That was half a fix: on ext4 a first backup
still lacked 100 of 100 files that were merely closed, and 27 of 3,000 seeds failed the stricter oracle. Now the ctime is asked first, for every log.

**A handle that is older than the log.** That mark shifted the schedule of `Churn.KeepsThemAmongHazards`, whose seed 974 then leaked, with the old guard too. A log that lasts for one run knows no handle from before, and the file
was written through one with no record. So the time counts there as it does on Lustre.

**What the oracle had been told to overlook.** It skipped every seed with a lagging clock, and every Lustre seed in which files are held open. Without the second exemption 7 of 800 seeds leaked. All were runs
that reached their cut within their first second, where a time in whole seconds cannot tell a write before the run from one after the cut.

| Option | Lustre seeds that fail, of 800 |
|---|---|
| The first second counts as before the run | 7 leak |
| It counts as within the run | 30 hold back a file that nobody touched |
| Where no open is logged, wait for the next second before the cut (chosen; at most 1 s of a night) | 0, and 0 of 2,000 |

The first exemption is now only for a write that the slow clock dates before the run. To take the run's start from the log's own times was considered and not built: on Lustre a file's time comes from the clock of the client that
writes, which no call shows, so the metadata server's clock proves nothing about it.

**A directory with two names.** One of 20,000 new seeds of `Closing.Each*` (40004715) still leaked. In a night that closes, a directory keeps a name whose lookup was cut, beside its new one, until the seal chooses.
The guard went up by the first name, and the seal kept the other, which led through a directory that had been hidden. The guard now follows every way up.

A hidden directory could also show its own new xattrs, since the guard looked only at what has contents. It now keeps its last ones, with its present ACL.

**What it costs.** On 20,000 files with 1,500 changes a second, where hot directories move all the time, nights listed 30 to 1,100 files as skipped, by how long they took. It was 50 to 360. On 3,000 files with 5,000 changes a second, 280 to 890 are `busy`.

**Wrong guesses.** To allow for clocks, any mtime within 10 s before the cut counted as a write for a while. `Closing.Each*` failed at its 26th seed: a file that nobody had touched during the run was held back, which breaks
the first promise. The slack now ends at the run's start. `simulate nights` found the same where a machine's clock is set back, so the time alone counts only where opens are not logged. The first oracle checked every version of the run. It failed 12 of 4,000 seeds, mostly for
the mirror image: a file leaves a private directory, which is then published, and logs without a common order cannot say which came first. That is left as a limit, and the oracle checks what is written after the cuts.

**Tests.** `tests/catchup/guard_test.cpp`; `Oracle::checkSecrets` in every seeded test; `MovedInACutNight.AlsoIfNoTimeIsLeftToLookUpTheOldNames`.

**A link is no move.** Once the judge was as strict as the manual, `test_the_judge_passes_partial_nights` failed 7 of 262 runs. A file had gained a hard link, and its old name lay in a directory that could not be read.
Any record with a name counted as a move, so the file was closed to all but its owner at a name that it had never left. In a night that has every record, only one that takes a name away now counts.
