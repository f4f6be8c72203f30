# Machines that differ from the one that began a run

**Found by** a tester of the cluster core, six times over.

**How it showed.** A joiner without a lower mount saved it as empty, or restored under it. One with a clone of the disk saved its own files.
One without `CAP_SYS_ADMIN` dropped `trusted.` attributes for good, and a plain user made root's files unreadable. All but the last exited with 0.

**The cause.** A machine was let in because one number agreed: the root's identity, which a clone shares, and which is the same for the root of
every ext4 where a restore asked.

**The fix.** A run's parameters hold the opener's `Vantage`: its machine, its rights, and the mounts that show below the root. One wrapper around
every program (`runner/fieldwork.cpp`) compares it, so backup, restore, drill and live diff have the same rule. A resuming command is refused. A
joiner compares before it plans or works, and again before each report if its mount table has changed, so work done while a mount was away is never
acknowledged.

**What was not done, and why.**

| Idea | Verdict |
|---|---|
| Ask each lower mount for its identity | No: one hung server would hang every start. The mount table is enough. |
| Demand equal mounts everywhere | No: on the opener's own machine a user's new FUSE mount would block every resume. There, only a crossed mount that has gone counts. |
| Check the driving command's walkers too | No: they would wait for ever for a mount that was removed on purpose. What they see is the tree. |
| Tell machines by boot id alone | No: a resume after a restart must work. The host's name, machine id and hardware id decide then. |

**What it costs.** A machine whose mounts differ harmlessly lends no work. A stopped run whose crossed mount or group has gone for good costs one night: a tester found that the first fix refused
for ever, so the second command now publishes what is saved and goes on. The same holds if a local disk has moved to
another machine. The first fix left out the server's name, and a tester saved 1,200 files from the wrong one. Now a
crossed mount's server must have the same name on every machine, and a restore's joiner also looks for the staging area.

**Tests.** `test_joiners.py`.
