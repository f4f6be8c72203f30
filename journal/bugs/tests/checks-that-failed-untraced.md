# Checks of 0.7.0 that failed, and were not traced

**Found by** the fault simulator, and by trials of nights and upkeep. Each was run again on 0.7.0's own code.

## "All errands were done again"

`simulate errands-ledger --seed 93100373` failed on 0.7.0, and 9,000 seeds pass on later code, which draws other schedules. The guess was a resume point that lacked the background tasks. It was wrong: a trace showed that the run went on with 29 tasks, as it should.

The ledger was lost at 33.39 s, and the lead noticed at 33.71. Between the two, a job's commit was refused and the lead dealt it the same shard again, 39 times. Each time two tasks began, and the check counted starts.

**The check was wrong.** It now leaves out a start that follows one of the same task within 100 ms, which is shorter than any task there. With that change the seed passes on 0.7.0. With no resume point after the first, 4 of 40 seeds still fail. The spin lasts until the lead's next renewal, at most 0.5 s, and is left as it is.

## The judge's "excuses"

When a metadata server died during the rolling rescan, `simfs judge` objected to thousands of `lookup_failed` entries: 5,888 of 83,000 in a repetition on 0.7.0. In one directory, the four names were exactly those of its subdirectories that lay on the dead server.

**The judge was wrong.** A lookup asks the directory's server, and then those of what it finds. A failed one has no id, so the judge knew only the first. It now finds the name's object in its own history. `test_a_lookup_may_fail_only_if_*` failed without that, and holds it to object for any other name. Today's code lists no errors in that scene.

## A hung source that held up another

The script failed once under heavy load, and here in 2 of 412 runs. It said that a second command still hung, though that one's snapshot was there. A dump at the failure showed that the command had printed its summary and ended. Its process id had been given to a thread of another program within the minute, and the script asks with `kill -0`.

**The check was wrong.** The project's own tests wait for their children.

## A vault that refused every pull

It was seen once, with an erasure by 0.5.0 in the vault. Three more runs of that seed, each of about 170 simulated days from 0.5.0 to today's code, passed. The trial does not replay exactly, so this stays untraced.

## Two system tests that failed when shaken

All system tests but those of stores and runs were shaken twice: 2 of 5,088 runs failed.

- `test_the_write_gets_its_name_back[simfs-large]`, in 3 of 36 further runs. When all three probes of simfs's clocks lagged, the restore took the test's fresh damage for new work, and kept it. The tests of that file now put those clocks ahead after the damage. 36 runs passed.
- `test_one_huge_directory_does_not_fill_memory` allows 256 MiB. On a crowded machine its job has 65 to 87 and a walker 129 to 135. When shaken, 2 of 24 runs pass the limit, and one earlier reached 423. Encoding checkpoints without a copy of their tasks did not change that. A job may hold 256 MiB on their way to a store that stands still, which is the likely cause. **It is not mended.**
