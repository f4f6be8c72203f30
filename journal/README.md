# The journal

Each file in this folder records one design decision: the problem and how it was known, the options with their numbers, what failed,
and why one was chosen. [The index of bugs](bugs/README.md) leads to one file for each single bug and its mend. An entry tells how things stood when it was
written. The [manual](../docs/README.md) tells how they stand today, and [some words](usual-words.md) have changed since.

## Ten to read first

| Entry | What it decides |
|---|---|
| [Prior art](prior-art.md) | What Sheaf takes from other tools' ways of sharding and checkpointing |
| [Tasks as steps](tasks-as-steps.md) | Work is short, repeatable steps, and stages talk through tables |
| [Shards and the lead](shards-and-the-lead.md) | Who owns work, and how another job takes it over |
| [The table format](table-format.md) | How a catalog of billions of rows lies in a store |
| [Three passes](three-passes.md) | How a walk of a changing tree ends with each file exactly once |
| [Catching up](catching-up.md) | How a change log turns that walk into one instant |
| [Torn copies](torn-copies.md) | How a clean read is proved where files have no version |
| [Deleting on proof](deleting-on-proof.md) | What prune must know before it removes anything |
| [The fault simulator](fault-simulator.md) | How any failure replays from a seed |
| [What limits the speed](speed-limits.md) | The rooflines, and what was tried against them |

## The rest, by subject

- **The engine:** [fibers](fibers.md), [calls in flight](calls-in-flight.md), [caps](caps.md), [windows](windows.md), [the loose window](the-loose-window.md), [a slow data server](a-slow-data-server.md), [what faults cost](what-faults-cost.md), [heats](heats.md), [speculation](speculation.md), [slow and lost jobs](slow-and-lost-jobs.md), [walker memory](walker-memory.md), [running short](running-short.md), [requests follow work](requests-follow-work.md), [merges and requests](merges-and-requests.md), [lists of segments](lists-of-segments.md), [folding by ranges](folding-by-ranges.md), [one rule for resuming](one-rule-for-resuming.md), [resume points](resume-points.md), [resuming across releases](resuming-across-releases.md), [the runs clock](the-runs-clock.md), [expected end](expected-end.md), [sources side by side](sources-side-by-side.md), [benching](benching.md), [stalled servers](stalled-servers.md), [a short queue](a-short-queue.md)
- **The walk:** [one walk](one-walk.md), [rounds](rounds.md), [stage table](stage-table.md), [attributes by id](attributes-by-id.md), [rescans](rescans.md), [walking without a log](walking-without-a-log.md), [one instant](one-instant.md), [growing files](growing-files.md), [last copies](last-copies.md), [survivors](survivors.md), [listed and never found](listed-and-never-found.md), [one id at two places](one-id-at-two-places.md), [audit requests](audit-requests.md)
- **Logs and lists:** [lustre logs](lustre-logs.md), [what lustre logs](what-lustre-logs.md), [counting open files](counting-open-files.md), [fanotify](fanotify.md), [catch up requests](catch-up-requests.md), [rolling rescan and lists](rolling-rescan-and-lists.md), [a late rolling rescan](a-late-rolling-rescan.md), [the rolling rescan as a sweep](rolling-rescan-as-a-sweep.md), [a night reads the catalog once](a-night-reads-the-catalog-once.md), [new bytes under a name that was left](new-bytes-under-a-name-that-was-left.md), [judging what is held back](judging-what-is-held-back.md)
- **Short nights:** [closing](closing.md), [closing waits for no call](closing-waits-for-no-call.md), [silent servers](silent-servers.md), [rescans of several nights](rescans-of-several-nights.md), [partial without errors](partial-without-errors.md), [waiting at the start](waiting-at-the-start.md)
- **Projects:** [a row for each project](a-row-for-each-project.md), [the sums at any size](sums-at-any-size.md), [turns and pins](turns.md), [every snapshot counts](every-snapshot-counts.md), [~lost](lost.md), [new rules without a rescan](new-rules-without-a-rescan.md), [mass changes](mass-changes.md)
- **Sources:** [source parts](source-parts.md), [what times prove](what-times-prove.md), [runs of entries](runs-of-entries.md), [a heap on huge pages](heap-on-huge-pages.md), [cache misses](cache-misses.md), [the CPU that a file takes](cpu-of-a-file.md), [posix identity](posix-identity.md), [ids that do not last](ids-that-do-not-last.md), [reading from simfs](reading-from-simfs.md), [proof of a view](proof-of-a-view.md), [the earliest time that can be proved](the-earliest-time-that-can-be-proved.md), [holes need a witness](holes-need-a-witness.md), [mounts over what was saved](mounts-over-what-was-saved.md), [not known is not equal](not-known-is-not-equal.md)
- **Stores and the format:** [format 2](format-2.md), [path of a byte](path-of-a-byte.md), [large files](large-files.md), [parts side by side](parts-side-by-side.md), [scrypt side by side](scrypt-side-by-side.md), [tape](tape.md), [compression](compression.md), [no deduplication](no-deduplication.md), [content hash](content-hash.md), [directory store](directory-store.md), [directory ledger](directory-ledger.md), [ledger not in s3](ledger-not-in-s3.md), [the store chooses a manifest](the-store-chooses-a-manifest.md), [http client](http-client.md), [absence is an answer](absence-is-an-answer.md), [short listings](short-listings.md), [lost store member](lost-store-member.md), [sparing a slow store](sparing-a-slow-store.md), [init without conditional writes](init-without-conditional-writes.md), [a command says what it expects](a-command-says-what-it-expects.md), [kinds of stored object](kinds-of-stored-object.md), [late requests](late-requests.md)
- **Restoring:** [restore order](restore-order.md), [veiled trees](veiled-trees.md), [restore rules](restore-rules.md), [restore verdicts](restore-verdicts.md), [restore in order](restore-in-order.md), [restore on lustre](restore-on-lustre.md), [restore among live files](restore-among-live-files.md), [late walkers](late-walkers.md), [overwrite covers originals](overwrite-covers-originals.md), [what a resumed restore trusts](what-a-resumed-restore-trusts.md), [the record leaves last](the-record-leaves-last.md), [the census](the-census.md), [removing extras](removing-extras.md), [veil on parallel filesystems](veil-on-parallel-filesystems.md), [huge directories in a restore](huge-directories-in-a-restore.md)
- **Browsing and commands:** [browsing](browsing.md), [dump and mount](dump-and-mount.md), [reading large files back](reading-large-files-back.md), [shared mount access](shared-mount-access.md), [a shared mount asks the newest](a-shared-mount-asks-the-newest.md), [answers about directories and sources](answers-about-directories-and-sources.md), [patterns without effect](patterns-without-effect.md), [predicting the stored size](forecast.md), [the start of a night](the-start-of-a-night.md), [counting space](counting-space.md), [one morning command](one-morning-command.md), [a month by the manual](a-month-by-the-manual.md), [features taken out](features-taken-out.md)
- **Upkeep:** [prune](prune.md), [check in one pass](check-in-one-pass.md), [the pack table](pack-table.md), [graveyards](graveyards.md), [filtered catalogs](filtered-catalogs.md), [erasing beside other runs](erasing-beside-other-runs.md), [copy](copy.md), [a copy distrusts its origin](a-copy-distrusts-its-origin.md), [the vault](vault.md), [locks](lock.md), [a repository for each source](a-repository-for-each-source.md), [copy makes no repository](copy-makes-no-repository.md), [blind places](blind-places.md), [damaged stretches](damaged-stretches.md), [code for old programs](code-for-old-programs.md)
- **Measurements:** [costs by stage](costs-by-stage.md), [baseline](baseline.md), [figures of 0.2.0](figures-of-0.2.0.md), [figures before 0.5.0](figures-before-0.5.0.md), [of 0.5.0](figures-of-0.5.0.md), [of 0.7.0](figures-of-0.7.0.md), [walk cost](walk-cost.md), [churn cost](churn-cost.md), [restore speed](restore-speed.md), [cost of the fixes](cost-of-the-fixes.md), [scale](scale.md), [the full-size runs](full-size.md), [a week at full size](a-week-at-full-size.md), [peers](peers.md)
- **Testing:** [simfs state](simfs-state.md), [simfs cost](simfs-cost.md), [judging a run](judging-a-run.md), [testing mounts](testing-mounts.md), [fault check](fault-check.md), [seasons](seasons.md), [storms](storms.md), [the record for 0.7.0](the-record-for-0.7.0.md), [eased checks](eased-checks.md), [promises settled](promises-settled.md), [quicker tests](quicker-tests.md), [a clock for system tests](a-clock-for-system-tests.md), [a gate at checkpoints](a-gate-at-checkpoints.md), [trials for 0.8.0](trials-for-0.8.0.md), [judging closed entries](judging-closed-entries.md), [the manual against itself](the-manual-against-itself.md), [and that of 0.7.0](the-manual-of-0.7.0-against-itself.md), [seeded readers of a shared mount](seeded-readers-of-a-shared-mount.md), [a fault at each step](a-fault-at-each-step.md)
- **Claims on evidence:** [lineage](lineage.md), [one plan for forget](one-plan-for-forget.md), [what pending owes](what-pending-owes.md), [the saved way](the-saved-way.md), [trails of erasures](trails-of-erasures.md), [sifted pulls](sifted-pulls.md), [vanished projects](vanished-projects.md), [checks that changed for 0.6.0](checks-that-changed-for-0.6.0.md), [the cost of 0.6.0](cost-of-0.6.0.md), [a witness for open rights](a-witness-for-open-rights.md)
- **Rules in place of guards:** [true rights, and one guard](true-rights-and-one-guard.md), [judges without `closed`](judges-without-closed.md), [all machines map ids alike](all-machines-map-ids-alike.md), [what moves beneath a mount has left](what-moves-beneath-a-mount-has-left.md), [names behind a dead server](bugs/engine/names-behind-a-dead-server.md), [unlisted attributes](unlisted-attributes.md), [limits without a fix](limits-without-a-fix.md), [checks that changed for 0.7.0](checks-that-changed-for-0.7.0.md)
- **The night at its floor:** [errands](errands.md), [the sweep beside the night](the-sweep-beside-the-night.md), [a second backup for misses](a-second-backup-for-misses.md), [joins plan their reads](joins-plan-their-reads.md), [the end of a first walk](the-end-of-a-first-walk.md), [a run's fixed costs](fixed-costs.md), [the swinging window](the-swinging-window.md), [all of it measured](the-night-measured-for-0.7.0.md), [where the time goes](where-the-time-goes.md), [merges that the run waits for](merges-that-the-run-waits-for.md), [requests of a large night](requests-of-a-large-night.md), [wake ups and idle cores](wake-ups-and-idle-cores.md)
- **Across a network:** [a benchmark with a network](a-benchmark-with-a-network.md), [the way to a server](the-way-to-a-server.md), [a cache for the run](a-cache-for-the-run.md), [the cost of a stage](the-cost-of-a-stage.md), [the passes after a walk](the-passes-after-a-walk.md), [stretches side by side](stretches-side-by-side.md), [all of it at full size](the-speed-at-full-size.md)
- **The filesystems that sites run:** [asking which files are open](open-files-command.md), [long logs](long-logs.md), [looks by status](looks-by-status.md), [snapshots of CephFS](cephfs-snapshots.md), [changes by rctime](changes-by-rctime.md), [when a lost file counts as deleted](when-a-lost-file-counts-as-deleted.md), [settling between close backups](settling-between-close-backups.md)
- **The code and its packages:** [the manual](the-manual.md), [usual words](usual-words.md), [a shorter manual](a-shorter-manual.md), [layout](layout.md), [reshaping backup](reshaping-backup.md), [parts and their tables](parts-and-their-tables.md), [portable package](portable-package.md), [older kernels](older-kernels.md)
