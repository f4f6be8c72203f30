# A fault at each step

**The problem.** Four kinds of fault had each lost data at one step of a run, and the seeded tests had drawn them by chance or at few steps. Nothing failed if a pair of fault and step was never drawn.

| Fault | Drawn before | Now |
|---|---|---|
| A part comes twice or late | By lot, in three seeds | `test_each_part_of_a_bundle_may_come_twice_or_late`: both, for each part of a backup's bundle, and the first two of a copy's |
| A server loses power in a night | After each stage of a night from the log; by lot in `simulate nights` | `EveryNightAtEachStep` |
| It does in a restore | As its journal grows; by lot in `simulate nights` | `TargetPowerCut.BeforeEachStageLeavesTheRestoreIdentical`, for both kinds of server |
| Packs go | Older ones, after each stage of a night from the log | `EveryNightAtEachStep`: all of them, while the run goes on or is stopped |
| A run is resumed a day later | At its last five stages, after five hours at most | `EveryNightAtEachStep`, with changes in that day |

`EveryNightAtEachStep` plays a first backup, a night from the log, and a rescan with a log and without. It runs each once undisturbed, and then once for each step that this run had, the publication included. It fails if the fault does not come at that very step, or if the night lacks one of the stages that make its kind. Forty seeds found nothing.

**What failed.** To strike every part of a copy: under lag its bundles have two to six.

**Not drawn so.** A step is the end of a stage that has tasks. Faults within a stage, and in nights from a list or with a deadline, come only by lot. So does a restore that is stopped and resumed.
