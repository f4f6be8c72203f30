# Trials of the work since 0.7.0

Trials of 0.7.0 had shown 32 bugs by cause. These are the further ones: from trials of the later work, which nobody outside it had tried, and then of each fix, by someone who had not written it. Every find was repeated on real processes, and passed with its trigger left out. Those that are open are in the [README](../README.md#known-issues), and [each has its entry](bugs/README.md) or is told of in that of its fix.

## The later work

| Trial | Held | Found |
|---|---|---|
| Nights by several machines under faults, with a checked record | Three storms, whose checker caught every planted fault; 30 random nights; 1.2 million files with kills | One machine's cut blamed on files; the lead went round behind a frozen server; a probe that queued behind the cap; a cut-off machine slows the others (open) |
| Stores and ledgers behind proxies | 452 backups with an outage at a different request each; about 480 commands with late, lost and cut requests | Reading a resent part back missed a 503, and lost parity; a balancer that repeats a part (open); hollow leftovers failed `prune` and `check`; waiting sources starved a sound one; servers that return in turn (open) |
| Restores, and the upgrade | Random trees with kills; faults of servers, walkers and jobs; seven histories of upgrades | Open runs of 0.7.0 were misread; an old veil filled the target; links after an urgent restore; a directory's time |

## The fixes

| Fixes | Not broken | Found |
|---|---|---|
| Restores across a power cut; memory; floods; caps | No exit code 0 over a wrong tree in over 100 cuts; memory; caps | Six, one of them new. The worst: a directory lost its ACL and kept its mode. Two stay open through a mount of simfs. |
| Resent parts, large pulls, `lock`, `~lost`, last copies | Large pulls; erasures; descriptors | Five, one of them new: `copy` and `prune` stalled on a link that breaks. A reused name stays open. |
| Pools, views, and what times prove | Views; attributes on GlusterFS; upgrades of healthy pools | Eight, five of them new. Two lost files that 0.7.0 had kept. Two stay open. |
| The night's order, servers' lives, deadlines | 11 scenes of power cuts; 73 seeded nights; no needless second backup in about 40 | Four, all new. The worst: one dead server kept the rolling rescan from everything else. |
| Resumed nights, alarms, a restore's lost mounts | Vanished homes; the drill of crossed mounts; `--full` across another command's deadline | [Five](bugs/commands/five-finds-in-the-last-fixes.md), three of them new. One stays open. |

**What that taught.** Fourteen of those 28 finds were made by the fixes themselves, although each fix had passed its own tests and all earlier cases. They share a form: a new rule *replaced* an older guard, or left work due, and nobody asked what the old guard had also caught, or what work that is always due pushes aside. The first mend of resent parts had the opposite fault. It tried to detect the harm afterwards, and three ways led past it; never completing such an upload closed all but the one that Sheaf cannot see.

## Not traced

- By reading: a further backup that starts late gives its list command only half of what is left. With under an eighth of the night left there is none, and no word of that. A busy file that is made anew each day loses its count on a pending night.
- Of the checks that failed on 0.7.0, [most are traced](bugs/tests/checks-that-failed-untraced.md). Left are the guest's count, and a vault that refused every pull.

Since traced: [a user's closed TARGET](bugs/restores/a-target-closed-to-its-owner.md), and [a note that was lost alone](bugs/restores/a-note-lost-alone.md).

A killed `restore --in-order` keeps its `.sheaf-*` folder through a later plain restore, and must. It is another restore, and still open: `sheaf hold` names it, and its own command ends it and removes the folder. One that was killed, and one that is paused on another machine with a scratch of its own, answer every call alike. The folder has that one's beginning, without which it could overwrite users' work.

## After the work on speed

On f17cc196 and a crowded machine:

| Trial | Result |
|---|---|
| The fault simulator, new seeds | 5,000 of `nights` and 2,000 of `tally` passed. |
| The scripts of all earlier trials | Those that had passed still did, but for two. One was stopped by stale semaphores of faketime, and passed without them. One compares a deep restore's CPU time, and fails on a crowded machine as before. |
| `/usr`, and simfs under churn, by the README's commands | Full backups and nights passed, and both restores equalled their sources. One walker was replaced as stuck in the 12 GB of `/usr`. |
| Five storms on S3, seeds 9101 to 9105 | Four records held. |

**Storm 9104 did not hold,** and no storm had been run since 0.7.0. Its record is lost, and the same seed held later. For each find, a cause that fits was found by reading, repeated in a test, and mended.

| Find | Cause |
|---|---|
| `restore --overwrite` through the mount replaced a user's edit, the third after the restore began. | [A slow reading of a clock](bugs/restores/a-slow-reading-dated-edits-back.md) |
| A watcher found a staging folder inside a project that was in sight, and stopped when a file of it went. | [An erasure had lifted the veil](bugs/restores/an-erasure-lifted-the-veil.md) |
| `erase` exited with 1, since "the ledger cannot show that no backup is open". It erased nothing. | [A name without its record](bugs/erasing/a-name-without-its-record.md) |
| A backup that started in an outage gave up after 12 s with exit code 4, as it published. | [It had published an earlier run](bugs/engine/an-outage-after-an-earlier-run.md) |

Further storms on S3 held after those mends. In that of seed 9302 a planted fault passed, since its plant had not taken the excuses out of what the vault had listed.

Two tests failed once each in eight shaken runs. One showed [a restore that never ended](bugs/restores/mounted-anew-between-stages.md). A tester of the new code found [a false success](bugs/stores/a-rotten-segment-got-a-rotten-twin.md), and a cache whose frozen disk held a backup for ever. All are mended.

All tests of stores and runs were shaken twice. Two of `test_completions.py` failed, in 7 of 24 further runs, and in 10 of 24 on aed4900d. They allowed no abort of any upload, but a job that lags gives up its own. In all 17 failures no command had aborted another's. Leaving checkpoints out was not enough, so they now ask for the very upload that is to be spared.

## The faster system at its limits, and the fixes that followed

| Trial | Held | Found |
|---|---|---|
| Nine storms on MinIO and etcd: 396 faults and 1,896 commands. The checker caught its 12 planted faults. | No loss | Three. A machine with most of the jobs passed for the store or the servers, twice. An open handle counted as a missed change. |
| Limits: 350 jobs, outages of 12 minutes, half of the tree changed, few descriptors | No loss. 1,000 jobs did not fit the machine. | Three. A quadratic stage after the seal, a job of 2 GiB in an outage, and the cache's descriptors. |
| The upgrade, upkeep, Lustre's mock, NFS in the guest, and the earlier fixes | About 165 points where 0.7.0 was killed; 45 erasures; 15 histories on Lustre | Four. A last copy was lost in a hole of an earlier fix. A restore to NFS made 2.8 times the requests. The guest's tests did not finish. |
| The fixes for filesystems, rights and last copies | About 140 points where a run was killed as it published; about 50 nights of GlusterFS | Five, four of them made by the fixes. One lost data. |
| The fixes for deadlines | 311 checked nights under faults | Eight, two of them made by the fixes. Three were older ways in which `--full` kept old contents. |
| The fixes for restores | About 180 killed restores | Six, five of them made or widened by the fixes |
| The mends of most of those finds, and of the sweep, outages and shortages | About 195 drawn episodes of `--full`; 62 nights with a large directory; 12 outages | Two, both older, and both open. A job that lacks memory dies without a word, too slowly for its supervisor to give up. And a change of the source's ids drops the list of a `--full`'s runs. |

Again more than half of the finds on fixes were made by them: 11 of 21. The fixes of the cache and of slow machines were only read. Those of the windows, and the later ones of GlusterFS and mergerfs, have had no trial.

The bounds of the guest's test of restores to NFS were raised, from 6.5 and 10 requests for a file to 11 and 14.5. The old ones date from before restores built their trees out of sight. That is a weaker test, and the cost is among the known issues.

Second readers found four changed checks looser than they need be. The test of a night that waits for its last server waits one minute, and no longer ten. The judge excuses a server's whole run after any stall of about 2 s. The tests of a directory's new group do not see a deleted name that is shown without contents. The simulator lets a doubt last while its file has any note.

| On the merged fixes | Result |
|---|---|
| Storms 9401 and 9402 on S3 | Both records held. In the first, a planted fault passed: its night had met a fault of the ledger, which excuses it. The plant now chooses another night, or none. |
| The scripts of this round's first trials | 104 of 107. One asks for a list on a live CephFS, and one for errors in the rolling rescan, and neither happens any more. One stopped a process between `vfork` and `exec`, and waited for ever; that happened in two of three runs. |
| The scripts of earlier rounds | One loses the answer to the first swap of a run's record, which now is the one without an id. It passes if it loses the second. |
