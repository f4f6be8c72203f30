# Bugs

Each entry tells how a bug showed, its cause and its mend. What an entry leaves unmended is either mended in a later one, or among the [limits](../../docs/limits.md). Open bugs are in the [README](../../README.md#known-issues).

## Backing up a changing tree

- [Two directories changed places in a night that lacked their records](changing-trees/a-cycle-in-a-night-without-records.md)
- [A night that waited for its sweep published old checks, and lost files when it went back](changing-trees/a-night-that-went-back.md)
- [A run that paused after its last checks was `complete` over a loss](changing-trees/a-pause-after-the-last-checks.md)
- [A metadata server's power cut between two nights left no gap](changing-trees/a-power-cut-between-two-nights.md)
- [A count of links that was older than the name](changing-trees/a-count-older-than-the-name.md)
- [A damaged copy was blamed on the source](changing-trees/a-damaged-copy-blamed-on-the-source.md)
- [A read that failed excused a finding of `check`](changing-trees/a-failed-read-excused-a-finding.md)
- [A gap that was not there](changing-trees/a-gap-that-was-not-there.md)
- [A file's last link lay in a newborn directory](changing-trees/a-last-link-in-a-newborn-directory.md)
- [A list named a link that had gone, and the file stayed stale](changing-trees/a-listed-link-that-has-gone.md)
- [A move below a last place closed a cycle](changing-trees/a-move-below-a-last-place.md)
- [A moved name of a file that had had two links was stored twice](changing-trees/a-moved-link-stored-twice.md)
- [A link that moved in a cut night cost one that stood still](changing-trees/a-moving-link-cost-a-still-one.md)
- [A true name that was missed by an old path](changing-trees/a-name-missed-by-an-old-path.md)
- [A name that a short night had set aside was never looked at](changing-trees/a-name-set-aside-and-forgotten.md)
- [A name that moved between two lookups was stored twice](changing-trees/a-name-that-two-lookups-found.md)
- [A new file at a moved directory's name was not listed](changing-trees/a-new-file-at-a-moved-directorys-name.md)
- [A raised count of links stayed](changing-trees/a-raised-count-of-links-stayed.md)
- [Without its newest snapshot, a source counted as new](changing-trees/a-removed-head-made-a-source-new.md)
- [On Lustre a resumed restore replaced live files](changing-trees/a-rename-that-replaced.md)
- [A long rescan dropped a name that was saved over](changing-trees/a-save-that-a-listing-missed.md)
- [On Lustre, a file that was written unseen and then moved was stale under `complete`](changing-trees/a-stale-file-that-left-its-name.md)
- [A list that named another link of a cache tag left the directory out](changing-trees/a-tag-named-by-its-other-link.md)
- [The oracle takes an empty file for its successor](changing-trees/an-empty-file-taken-for-its-successor.md)
- [A list named an excluded link that told no file](changing-trees/an-excluded-link-that-tells-no-file.md)
- [`diff` and `explain` went by an exclusion that no longer held](changing-trees/an-exclusion-that-outlived-its-entry.md)
- [An id is opened once, and a command reports what is stored](changing-trees/an-id-is-opened-once.md)
- [An open file that left between the cuts kept an old version unlisted](changing-trees/an-open-file-that-left-between-the-cuts.md)
- [An open file that was excluded for a while kept an old version](changing-trees/an-open-file-that-was-excluded-for-a-while.md)
- [A file that moved without a record had no copy for a while](changing-trees/an-unlogged-move-and-a-look-at-the-old-name.md)
- [The simulator objected to an unproved rescan after an outage](changing-trees/an-unproved-rescan-after-an-outage.md)
- [An unseen file that left was kept as it was](changing-trees/an-unseen-file-that-left.md)
- [Cache tags had a different rule on each path](changing-trees/cache-tags.md)
- [From every state, a command leads on](changing-trees/dead-ends.md)
- [Directories that moved unseen were missing or doubled](changing-trees/directories-that-moved-unseen.md)
- [Each command guessed whether two snapshots share their ids](changing-trees/each-command-guessed-whether-ids-connect.md)
- [A cut rescan left entries in a gone directory](changing-trees/entries-of-a-gone-directory.md)
- [`complete` rested on a pack that the store had lost](changing-trees/every-pack-at-the-seal.md)
- [One bad object ended every night](changing-trees/failed-audits.md)
- [Nights from a list lost changes](changing-trees/hints-of-lists.md)
- [Hints that led nowhere were passed over](changing-trees/hints-that-led-nowhere.md)
- [A list is stored before its run is open](changing-trees/list-before-its-run.md)
- [A file that was renamed after the list was in no snapshot of that night](changing-trees/lists-on-a-live-tree.md)
- [The judge found files with two names behind a frozen server](changing-trees/two-names-behind-a-frozen-server.md)
- [A file had more names than links, and was not pending](changing-trees/more-names-than-links.md)
- [A file got new bytes under its old owner and mode](changing-trees/new-bytes-under-an-old-owner.md)
- [A cut night kept new secrets at an old, public place](changing-trees/new-secrets-at-an-old-place.md)
- [On Lustre, a file that stayed open was stale under `complete`](changing-trees/open-files-that-stayed-stale.md)
- [Short nights spent their time on proofs, and saved nothing](changing-trees/proofs-before-any-reading.md)
- [Readers gave wrong answers during a server's trouble](changing-trees/readers-during-a-servers-trouble.md)
- [What nights inherit from 0.3.0](changing-trees/rescan-after-the-upgrade.md)
- [`trusted.` attributes were never saved](changing-trees/rights-of-a-snapshot.md)
- [Rows were counted, and not weighed](changing-trees/rows-counted-and-not-weighed.md)
- [Projects were safe with nothing saved](changing-trees/safe-with-nothing-saved.md)
- [Special files fell out of their project](changing-trees/special-files-fell-out-of-their-project.md)
- [Checks of the catch-up and of simfs that had been eased, or were blind](changing-trees/stricter-checks-of-sources.md)
- [A crash undid changes that a run had seen](changing-trees/undone-changes.md)
- [What was not read was saved as a value](changing-trees/what-was-not-read-was-saved-as-a-value.md)
- [Young files stalled a long rescan that followed lists](changing-trees/young-files-stalled-a-rescan-with-lists.md)
- [`missed_changes` blamed the log for files that a job held open](changing-trees/an-open-handle-was-a-missed-change.md)

## Short nights and pending work

- [Judging the sweep cost a sealed night its snapshot](short-nights/judging-the-sweep-cost-the-snapshot.md)
- [Mending damage came before the day's edits](short-nights/mending-came-before-the-days-edits.md)
- [A directory that was given to another group showed its private past](short-nights/a-directory-given-to-another-group.md)
- [On NFSv4 an opened directory never kept its older rights](short-nights/older-rights-on-nfs4.md)
- [A file kept more names than links, and nothing owned up to it](short-nights/a-pending-file-with-no-count.md)
- [Nights that ended without a snapshot](short-nights/nights-without-a-snapshot.md)
- [A night had no snapshot behind a slow link, or with a large backlog](short-nights/a-slow-link.md)
- [What the seeded deadlines found](short-nights/seeded-deadlines.md)
- [One user's deep folder or many links cost everybody's night from a list](short-nights/one-users-folder-in-a-list.md)
- [A dead data server stopped the rolling rescan of everything else](short-nights/a-dead-server-stopped-the-rolling-rescan.md)
- [A command finished yesterday's run, and saved nothing of the day](short-nights/a-command-that-only-finished-anothers-run.md)
- [Second backups and list commands: faults that their fixes brought](short-nights/faults-of-second-backups.md)
- [One source's backlog starved the next](short-nights/a-backlog-starved-the-next-source.md)
- [A mount that was down at the end of a night cost its snapshot](short-nights/a-mount-that-was-down-at-the-end.md)
- [A lookup that was cut short became an error](short-nights/a-cut-lookup-became-an-error.md)
- [A cut rescan dropped an untouched name](short-nights/a-cut-rescan-drops-a-name.md)
- [A listing that was longer than a night never ended](short-nights/a-listing-longer-than-a-night.md)
- [A long rescan ended `complete` without a name of its time](short-nights/a-long-rescan-lacks-a-name.md)
- [A long rescan ended `complete` with a name that belonged to a new file](short-nights/a-name-that-an-owed-file-had-lost.md)
- [Short nights never finished a `--full`, if each rescan ended by confirming](short-nights/a-night-that-only-confirms.md)
- [A night with new ids kept no `~lost`](short-nights/a-night-with-new-ids-kept-no-lost.md)
- [A project that moved during a cut night lost its files](short-nights/a-project-moved-during-a-cut-night.md)
- [A snapshot was dated after writes that it lacked](short-nights/a-snapshot-dated-after-what-it-lacks.md)
- [A source that gave way had no snapshot that night](short-nights/a-source-that-gave-way-had-no-snapshot.md)
- [A source with an earlier `stop-at` of its own was never saved again](short-nights/a-source-with-its-own-stop-at-starved.md)
- [A source with nothing pending took every night from the next](short-nights/a-source-with-nothing-pending-took-every-night.md)
- [A restore exited with 0 over missing files, zeros and unread notes](short-nights/a-verdict-without-a-look.md)
- [A directory was stored empty after a cut pass](short-nights/an-empty-directory-after-a-cut-pass.md)
- [A live file was put in `~lost` too](short-nights/an-old-deletion-taken-for-tonights.md)
- [The oracle of mounts knew only tonight's failures](short-nights/an-old-error-in-a-long-rescan.md)
- [A long rescan ended `complete` without a directory](short-nights/an-owed-listing-was-replaced.md)
- [A short night gave a file another's bytes](short-nights/anothers-bytes-in-a-short-night.md)
- [One user's files starved the others'](short-nights/fair-turns.md)
- [A cut `--full`, or a resumed short night, published less than was saved](short-nights/full-on-short-nights.md)
- [`--full` left files on contents from before it](short-nights/full-shared-older-contents.md)
- [Gaps in a lasting log, on nights with a deadline](short-nights/gaps-on-short-nights.md)
- [A large file on sshfs never ended in short nights](short-nights/large-files-that-are-read-twice.md)
- [A listing that was cut short was taken for deletions](short-nights/listings-cut-short.md)
- [After a cut night, a site never followed a list again](short-nights/lists-after-a-cut-night.md)
- [Stages that took long and did little](short-nights/long-stages-of-a-busy-night.md)
- [Ordered rescans can fill the nights](short-nights/ordered-rescans-fill-the-nights.md)
- [A second name, and an old count of links](short-nights/outdated-rows-after-short-nights.md)
- [Owed files stayed unread if their directory moved](short-nights/owed-files-of-a-moved-directory.md)
- [Pending directories got the wrong exclude rules](short-nights/pending-directories-and-the-exclude-rules.md)
- [Private bytes showed at open paths, outside the catch-up](short-nights/private-bytes-in-every-kind-of-night.md)
- [Resumed nights ended too soon, and lost directories passed for whole](short-nights/resumed-nights-and-lost-directories.md)
- [The rolling rescan stopped for good](short-nights/rolling-on-short-nights.md)
- [Under a cap, young files were all begun and none was finished](short-nights/second-readings-under-a-cap.md)
- [A short night on a new filesystem lacked what was saved](short-nights/short-nights-on-a-new-filesystem.md)
- [Ways in which short nights gained nothing](short-nights/still-trees-that-gained-nothing.md)
- [Untouched trees never became complete](short-nights/still-trees-that-never-ended.md)
- [A large file that took several nights was never saved](short-nights/unfinished-files.md)
- [Rescans of several nights: false verdicts, dropped files and stalls](short-nights/what-long-looks-missed.md)

## Errors, and copies that are kept

- [A saved file seemed to be missing from `restore --with-lost`](lost-and-kept/a-file-that-seemed-to-leave-lost.md)
- [A directory that a cut rescan kept was never looked at](lost-and-kept/a-kept-directory-that-no-rescan-saw.md)
- [A kept name was taken for damage](lost-and-kept/a-kept-name-taken-for-damage.md)
- [A sound log was blamed for records that the run had not read](lost-and-kept/a-log-blamed-for-unread-records.md)
- [The guard forgot a copy that lay in `~lost`](lost-and-kept/a-lost-copy-behind-the-guard.md)
- [An erasure left a lost file of a directory that had moved](lost-and-kept/a-lost-file-of-a-moved-directory.md)
- [`~lost` gave files up after three days](lost-and-kept/a-wait-that-one-clock-used-up.md)
- [One error left a directory of a list as it was](lost-and-kept/an-error-at-a-listed-directory.md)
- [An error that outlived its directory](lost-and-kept/an-error-that-outlived-its-directory.md)
- [`forget` removed the last copy of an unread file after a rename](lost-and-kept/an-unread-file-that-was-renamed.md)
- [An unread name changed hands, and `forget` took a last copy](lost-and-kept/an-unread-name-that-changed-hands.md)
- [`--full` kept the old packs of files that passed through `~lost`](lost-and-kept/full-kept-the-packs-of-lost-files.md)
- [Edits were forgotten after an error and a short night](lost-and-kept/edits-forgotten-after-an-error-and-a-cut.md)
- [An error, a mount or a lock was taken for a deletion](lost-and-kept/errors-taken-for-deletions.md)
- [A cut night moved files out of their private directory](lost-and-kept/kept-files-and-their-guards.md)
- [A name that is kept unseen beat one that was seen](lost-and-kept/kept-names.md)
- [A replaced directory that could not be read lost all below it](lost-and-kept/last-entries.md)
- [A kept directory lacked the names of linked files](lost-and-kept/links-in-a-kept-directory.md)
- [An entry stayed listed as closed for ever](lost-and-kept/listed-as-closed-for-ever.md)
- [What moves into a directory that cannot be listed counts as deleted](lost-and-kept/moved-into-an-unreadable-directory.md)
- [After a failed seal, a new directory inherited nothing](lost-and-kept/no-last-copies-after-a-failed-seal.md)
- [An excluded name was saved below a directory that had been unreadable](lost-and-kept/rules-below-an-unread-directory.md)
- [A short night drops a file that is excluded only at its old path](lost-and-kept/a-rule-applied-at-a-stale-path.md)

## Mounts and views

- [A crossed mount that hangs in part stops its source](mounts-and-views/a-crossed-mount-that-hangs-in-part.md)
- [A home that was away looked deleted](mounts-and-views/a-home-that-could-not-be-mounted.md)
- [A home that had never been mounted was not saved](mounts-and-views/a-home-that-was-never-mounted.md)
- [A live mount was saved below a view's old rights](mounts-and-views/a-live-mount-below-a-views-old-rights.md)
- [A mount that was away lost its last version when its parent was replaced](mounts-and-views/a-mount-below-a-replaced-parent.md)
- [A crossed mount that went after a rename above it was not missed](mounts-and-views/a-mount-gone-after-a-rename.md)
- [A mount that came on an empty directory was stored as `name~id`](mounts-and-views/a-mount-on-an-empty-directory.md)
- [A crossed mount that came during the run hid files under `complete`](mounts-and-views/a-mount-over-new-files.md)
- [A short remount failed files of a restore](mounts-and-views/a-mount-that-came-back-in-time.md)
- [A mount that moved after the view was made was left out](mounts-and-views/a-mount-that-moved-after-the-view.md)
- [The first view lost a nested subvolume's last copy](mounts-and-views/a-nested-subvolume-lost-its-copy.md)
- [A rename above a crossed mount kept a backup from resuming](mounts-and-views/a-rename-above-a-mount-cost-a-night.md)
- [A renamed mount point gave up the last copy of its disk](mounts-and-views/a-renamed-mount-point-gave-up-its-disk.md)
- [A file that was written just before a view was listed as written in it](mounts-and-views/a-tick-before-the-view.md)
- [A directory that was backed up by hand got the configured source's view](mounts-and-views/a-typed-directory-got-anothers-view.md)
- [A view of a server that was days behind missed a write](mounts-and-views/a-view-of-a-server-that-is-days-behind.md)
- [Last night's view was published with tonight's time](mounts-and-views/a-view-that-was-printed-again.md)
- [`abort --keep` published a view that had failed its check](mounts-and-views/an-unconfirmed-view-was-kept-as-complete.md)
- [Crossed mounts that come and go](mounts-and-views/crossed-mounts-that-come-and-go.md)
- [What moved beneath a new mount was dropped under `complete`](mounts-and-views/dropped-beneath-a-new-mount.md)
- [A restore left entries beneath a mount point](mounts-and-views/entries-beneath-a-mount-point.md)
- [Mounts that hang](mounts-and-views/hung-mounts.md)
- [A second run on one view forced a rescan, or used up the hints](mounts-and-views/late-hints-and-the-same-view.md)
- [A hard-linked repository on squashfs](mounts-and-views/listing-a-read-only-image.md)
- [What moved beneath a mount that was not new lost its last copy](mounts-and-views/moves-beneath-a-mount-that-is-not-new.md)
- [One old backup of a subdirectory shadowed the nightly source](mounts-and-views/nested-sources.md)
- [A joiner saw other owners, or was squashed unnoticed](mounts-and-views/owners-on-another-mount.md)
- [A view left out nested subvolumes, and links of a covered file](mounts-and-views/subvolumes-that-a-view-lacks.md)
- [A subvolume that a view lacks, and a mount at a moved directory's name](mounts-and-views/two-late-finds-about-mounts.md)
- [A directory that is not mounted](mounts-and-views/unmounted-roots.md)
- [A view is on record until it is released](mounts-and-views/views-on-record.md)
- [What a mount covers or a lock hides](mounts-and-views/what-mounts-and-locks-hide.md)
- [A joiner's crossed mount showed no xattrs](mounts-and-views/xattrs-of-a-lower-mount.md)

## What filesystems do

- [Lustre's list of open files failed on ordinary sites, and passed where it lacked a client](filesystems/lists-of-open-files-on-ordinary-sites.md)
- [A btrfs whose metadata is full could not be freed](filesystems/a-btrfs-without-metadata.md)
- [A clone was taken for a file on tape](filesystems/a-clone-taken-for-tape.md)
- [A copy of the files that shares the original's ledger](filesystems/a-copy-at-the-same-path.md)
- [A mount showed a damaged file as one hole](filesystems/a-damaged-file-passed-for-a-hole.md)
- [A plain user missed a mapping in another's large file](filesystems/a-mapping-between-the-samples.md)
- [A directory that moved under standing times vanished](filesystems/a-move-under-standing-times.md)
- [A pool's absent disk counted as deleted files](filesystems/a-pools-absent-disk.md)
- [A pool's members turned the older guards off](filesystems/members-turned-the-guards-off.md)
- [A recorder on a busy filesystem](filesystems/a-recorder-on-a-busy-filesystem.md)
- [Torn copies that passed their checks](filesystems/a-second-reading-that-came-from-the-first.md)
- [A server that lost its disk during a run gave an empty snapshot](filesystems/a-server-that-loses-its-disk.md)
- [A file's stamp was held against another machine's clock](filesystems/a-stamp-held-against-another-clock.md)
- [On Lustre, a striped directory's new ACL was not saved](filesystems/an-acl-of-a-striped-directory.md)
- [On Lustre, a new access ACL could wait for the rolling rescan](filesystems/an-acl-that-lustre-did-not-log.md)
- [A renamed file kept its old name on GlusterFS](filesystems/an-old-name-from-the-cache.md)
- [Another filesystem was accepted as the source](filesystems/another-filesystem-as-the-source.md)
- [Changes that move no time were never saved](filesystems/changes-that-move-no-time.md)
- [Changes that leave no trace in the status](filesystems/changes-with-no-trace.md)
- [A dropped connection saved untouched files as empty](filesystems/files-saved-empty.md)
- [A file that was being written stayed stale for good](filesystems/files-that-were-not-settled.md)
- [Two images that repeat ids and times](filesystems/ids-and-times-that-come-again.md)
- [Ids and attributes that a user namespace does not show](filesystems/ids-that-a-namespace-lacks.md)
- [On Lustre 2.18, a reader that lags ended all nights from the log](filesystems/lustre-2.18-hid-its-user.md)
- [A stopped check went on over files that were put back](filesystems/readings-over-files-put-back.md)
- [What a mount would not show was saved as none](filesystems/refused-was-saved-as-none.md)
- [On CephFS, a write to a file that is dated ahead was never saved](filesystems/times-ahead-on-cephfs.md)
- [Torn copies where the status shows no write](filesystems/torn-with-no-new-time.md)
- [Other assumptions about Lustre](filesystems/what-lustre-does.md)

## Jobs, leads and machines

- [A lack of memory was blamed on process ids, the password or a task](engine/a-lack-of-memory-was-misnamed.md)
- [Connections to S3 took all descriptors](engine/connections-took-all-descriptors.md)
- [A night gave up on an outage once it had published an earlier run](engine/an-outage-after-an-earlier-run.md)
- [A cap that was set as a run opened was lost](engine/a-cap-set-as-the-run-opens.md)
- [A restored ledger brought back a run that a prune had taken for dead](engine/a-dead-run-came-back.md)
- [A run that the ledger had forgotten was said to have ended](engine/a-forgotten-run-said-to-have-ended.md)
- [A joiner's dead mount spoiled the run](engine/a-joiners-dead-mount.md)
- [A lead that nobody else could reach kept its role](engine/a-lead-behind-a-firewall.md)
- [The lead's role went round behind a frozen server](engine/the-lead-went-round.md)
- [A restart made one machine's lost link look like a dead server](engine/witnesses-of-an-outage-that-was-over.md)
- [A cap hid that a server was down](engine/a-cap-hid-a-dead-server.md)
- [Under a cap, a cut-off machine slows the sound ones](engine/a-cut-off-machine-slows-the-others.md)
- [A network narrowed the windows](engine/a-network-narrowed-the-windows.md)
- [Users of a quick server wait far longer beside a run across a network (open)](engine/users-beside-a-quick-server.md)
- [A network that stalls leaves servers partly idle (open)](engine/a-network-that-stalls.md)
- [A long call was taken for a hung one](engine/a-long-call-taken-for-a-hung-one.md)
- [A new lead missed a commit that the ledger had lost](engine/a-new-lead-missed-a-lost-commit.md)
- [A run was announced before it had a resume point](engine/a-run-had-no-first-resume-point.md)
- [A run kept the wrong deadline, or none](engine/a-run-kept-the-wrong-deadline.md)
- [A run that an earlier build had left open was called malformed](engine/a-run-of-an-earlier-build.md)
- [One warning could make a slow source give way](engine/a-warning-taken-for-a-dead-server.md)
- [An outage heaped up a walk's tasks](engine/an-outage-heaped-up-a-walks-tasks.md)
- [Windows that opened, and work that passed none](engine/windows-that-opened.md)
- [An outage heaped up the rolling rescan's checks](engine/an-outage-heaped-up-the-rescans-checks.md)
- [A joining machine saved the wrong owner](engine/an-owner-that-only-a-joiner-saw.md)
- [Caps that hold](engine/caps-that-hold.md)
- [Files behind a server that is down counted as deleted](engine/names-behind-a-dead-server.md)
- [No resume point was whole when it was needed](engine/no-resume-point-was-whole.md)
- [One machine's lost link was blamed on the files](engine/one-machines-lost-link-was-blamed-on-files.md)
- [One user's deep tree or largest file held up or spoilt the work of all](engine/one-users-extremes.md)
- [A resumed run kept another command's `--time`](engine/resumed-with-another-time.md)
- [Shapes that filled memory](engine/shapes-that-fill-memory.md)
- [Whoever ends a run concludes it](engine/whoever-ends-a-run.md)
- [The cache's links took the descriptors that the lead needed](engine/the-cache-took-the-leads-descriptors.md)
- [One machine that lost its way to S3 slowed the whole backup](engine/most-homes-were-cut-off.md)
- [In an outage, a job's memory grew with its walkers](engine/each-walker-had-its-own-bound.md)
- [A slow machine with most of the jobs passed for a slow server](engine/most-jobs-were-one-machine.md)

## Stores, ledgers and keys

- [A CA file did not replace the system's authorities](stores/a-ca-file-beside-the-systems.md)
- [A full SeaweedFS was waited for without end](stores/a-full-seaweedfs.md)
- [A prune on a full store left a run that could still publish](stores/a-full-store-had-no-room-for-a-fence.md)
- [A job blamed the store when the ledger had gone back](stores/a-job-blamed-the-store-for-an-old-ledger.md)
- [A job kept a stage of the lost ledger](stores/a-job-kept-a-stage-of-the-lost-ledger.md)
- [An interrupted `key passwd` left the old password valid, and out of sight](stores/a-key-hidden-before-it-was-gone.md)
- [An entry that landed late changed a snapshot](stores/a-late-entry-changed-a-snapshot.md)
- [A paused `init` could replace a repository's config](stores/a-late-init-replaced-the-config.md)
- [A late joiner blamed the store](stores/a-late-joiner-blamed-the-store.md)
- [Prune removed the sound rows of a damaged layer](stores/a-layer-read-in-part.md)
- [A restore waited for a manifest whose twin was sound](stores/a-manifest-that-keeps-failing.md)
- [A part that was sent twice left a hollow bundle, under `complete`](stores/a-part-without-an-answer.md)
- [A balancer sent a part twice, and the night was `complete`](stores/a-balancer-sent-a-part-twice.md)
- [A night was `complete` with a segment whose two copies were both damaged](stores/a-rotten-segment-got-a-rotten-twin.md)
- [A test's night read a segment only by chance](stores/a-test-that-read-only-by-chance.md)
- [A probe left its upload open](stores/a-probe-left-its-upload-open.md)
- [A part that was sent again lost its object](stores/a-repeated-part-deleted-the-first.md)
- [A second completion, or an abort, freed a bundle's bytes](stores/a-second-completion-freed-a-bundle.md)
- [A slow store emptied the reason of a failure](stores/a-slow-store-emptied-a-failures-reason.md)
- [A sound ledger was blamed under skewed clocks](stores/a-sound-ledger-blamed-under-skewed-clocks.md)
- [A store that went as a command started had "lost its keys"](stores/a-store-gone-during-a-password-check.md)
- [A witness that cancelled itself](stores/a-witness-that-cancelled-itself.md)
- [An old ledger cost an open backup all of its work](stores/an-old-ledger-cost-an-open-backup.md)
- [An old ledger showed a published run as open](stores/an-old-ledger-showed-a-published-run-as-open.md)
- [Answers of S3 that were put in the wrong class](stores/answers-of-s3.md)
- [`backup` advised `--full` for a store that was put back](stores/backup-advised-full-for-a-store-put-back.md)
- [A bad inode in the ledger or of `~drafts` stopped backups while `check` passed](stores/bad-inodes-of-the-ledger-and-the-drafts.md)
- [Nothing checked an upload to Ceph](stores/ceph-checked-no-upload.md)
- [Three faults of sending a completion only once](stores/completions-that-come-late.md)
- [The deadline lies in the ledger](stores/deadline-in-the-ledger.md)
- [The code disagreed with etcd's and systemd's documents](stores/etcd-and-systemd-as-documented.md)
- [Release 0.3.0 could not build on a newer snapshot](stores/fields-that-an-older-release-rejects.md)
- [Files beside a ledger were left out of every backup](stores/files-beside-the-ledger.md)
- [A name server that was down, or a stale host name, ended every night](stores/host-names.md)
- [`init` made an unmounted repository anew, or left a source's own one unencrypted](stores/init-of-several-repositories.md)
- [Commands that destroy the keys or the config](stores/keys-side-by-side.md)
- [A ledger and a store of different ages](stores/ledgers-of-another-age.md)
- [`metrics --listen` kept a ledger that had been replaced](stores/metrics-of-an-old-ledger.md)
- [MinIO denies objects that it has, while a member is down](stores/minio-denies-what-it-lists.md)
- [An S3 server that kept failing one object was waited for without end](stores/objects-that-keep-failing.md)
- [One bad inode failed every listing](stores/one-bad-inode.md)
- [One bad sector or bit stopped everything](stores/one-bad-sector.md)
- [A key that is written twice on MinIO](stores/one-version-of-a-key.md)
- [A password was given, and data went out in the clear](stores/passwords-and-the-clear.md)
- [A removed password still opened a versioned bucket](stores/passwords-behind-delete-markers.md)
- [A removed key that stays, and other programs' history](stores/removed-keys-and-shared-history.md)
- [One rotten object in MinIO stopped everything](stores/rot-in-minio.md)
- [One empty member of etcd became the ledger](stores/the-vote-on-a-cluster.md)
- [Two directories with equal times were stored as each other](stores/twins-by-path.md)
- [Twins that outlive their removal](stores/twins-that-outlive-a-removal.md)
- [An unencrypted repository in the place of an encrypted one](stores/unencrypted-swap.md)
- [A write beside a removal failed on MinIO](stores/uploads-that-minio-refuses.md)

## Restores

- [A restore to NFS renamed each file once more, and read it back](restores/nfs-read-every-file-back.md)
- [A power cut took a restore's note, and left the change that it explained](restores/a-note-lost-alone.md)
- [A new attempt read a clock slowly, and replaced the first edits](restores/a-slow-reading-dated-edits-back.md)
- [After an erasure, a restore in order filled its directories in sight](restores/an-erasure-lifted-the-veil.md)
- [A user's restore exited with 1 if TARGET itself was closed to her](restores/a-target-closed-to-its-owner.md)
- [Through a mount of simfs, a power cut left directories without their owner or ACL](restores/power-cuts-below-a-mount.md)
- [A resumed or second restore undid newer work](restores/a-beginning-that-belonged-to-a-command.md)
- [A dead simfs server put off the beginning of `--overwrite`](restores/a-beginning-that-waited-for-a-server.md)
- [A stopped restore lost its beginning, and the same command undid edits](restores/a-beginning-that-was-lost.md)
- [A repair failed for lack of room, though its files fitted](restores/a-census-took-the-room-of-a-repair.md)
- [A chmod undid an ACL](restores/a-chmod-undid-an-acl.md)
- [Below two busy directories, `--overwrite` never replaced a file, and blamed the file](restores/a-chosen-file-below-busy-directories.md)
- [A dry run did not say that its snapshot was partial](restores/a-dry-run-of-a-partial-snapshot.md)
- [A restore that was given up bound the same command months later](restores/a-forgotten-restore-bound-the-next.md)
- [A backup beside a restore gave a "proved" snapshot that locked a user out](restores/a-half-restored-home-was-proved.md)
- [A hung source held up its own restore](restores/a-hung-source-held-up-its-own-restore.md)
- [A plain user's restore did not know its own large file](restores/a-large-file-closed-to-its-owner.md)
- [`check` called a repository damaged after a late write](restores/a-late-twin-of-a-restores-pointer.md)
- [A live `diff` called a rewritten file "only attributes"](restores/a-link-hid-other-contents.md)
- [On bindfs a stopped restore took its own directory for a user's](restores/a-mkdir-without-the-sticky-bit.md)
- [A restore exited with 0 over wrong bytes, after a power cut of the target's server](restores/a-power-cut-of-the-targets-server.md)
- [A power cut of the target's server still dropped ACLs, failed a file and made a restore spin](restores/what-the-mend-of-power-cuts-left.md)
- [A restore's dry run ignored --max-rate](restores/a-dry-run-ignored-max-rate.md)
- [The veil had weakened a promise, and a shorter manual had weakened more](restores/the-veil-and-a-weaker-promise.md)
- [A restore blamed files for its machine, entered `.snap`, and tripped over its own work](restores/trouble-that-was-not-a-files.md)
- [A repair took forged contents for small files](restores/a-repair-took-forged-small-files.md)
- [A restore into a bind mount undid what an open restore would have kept](restores/a-restore-behind-a-bind-mount.md)
- [A restore overwrote what users had moved aside or into place](restores/a-restore-followed-what-users-moved.md)
- [A restore did not compare digests](restores/a-restore-ignored-digests.md)
- [A restore never ended](restores/a-restore-in-its-own-way.md)
- [A restore in order could be done only once](restores/a-restore-in-order-repeated.md)
- [A restore filled a mount point from beneath, and machines that may do less took work](restores/a-restore-loses-a-mount.md)
- [A restore never ended if its target was mounted anew between two stages](restores/mounted-anew-between-stages.md)
- [A restore opened private homes and files](restores/a-restore-opened-private-homes.md)
- [A snapshot of a narrower root was put over the wider one](restores/a-restore-over-a-wider-root.md)
- [A stopped restore ended with a mix of two days](restores/a-restore-overtaken-by-another.md)
- [`restore latest` resumed the restore of another source](restores/a-restore-resumed-another-source.md)
- [A restore in place overwrote live files on a guess](restores/a-restore-that-guessed.md)
- [A resumed restore took its target to be as it had left it](restores/a-restore-that-stood-still.md)
- [A restore lost its snapshot while it was open, or kept it long after](restores/a-restores-hold-and-its-record-disagreed.md)
- [A saved project was restored nearly empty](restores/a-saved-project-restored-nearly-empty.md)
- [A repository on sshfs failed now and then](restores/a-taken-name-on-sshfs.md)
- [A target that was full from the start gave exit 1](restores/a-target-full-at-the-start.md)
- [A source whose root was widened denied its history](restores/a-widened-root.md)
- [A write just before the rename was lost if the restore was killed just after it](restores/a-write-and-a-kill-at-one-rename.md)
- [One urgent file spoiled a whole restore](restores/an-urgent-file-beside-a-restore.md)
- [Two small faults of restores](restores/empty-links-and-default-acls.md)
- [Restores that were not held](restores/holds-of-restores.md)
- [Id maps that were half obeyed](restores/id-maps-that-were-half-obeyed.md)
- [A restore of a part split hard links, or left files joined](restores/links-beyond-the-selection.md)
- [A part that was restored in place split hard links](restores/links-of-a-part-in-place.md)
- [The first path of a restore in order split hard links](restores/links-of-the-first-path.md)
- [Links of an unread file that had replaced several saved ones](restores/links-over-several-files.md)
- [Checks and drills that proved too little](restores/proof-from-the-disk.md)
- [Receipts of a forgotten snapshot barred a restore](restores/receipts-of-a-forgotten-snapshot.md)
- [The receipts of another disk skipped a restore](restores/receipts-of-another-disk.md)
- [After a failed restore, `check --repair --from` mended nothing](restores/repair-after-a-restore-mended-nothing.md)
- [Without hard links, a last write and a kill lost the write](restores/replacing-without-links.md)
- [After a power cut or a failed write-back, a restore kept empty files and exited 0](restores/restore-and-lost-writes.md)
- [`restore --path` did not know where a source had lain before](restores/restore-path-of-an-earlier-place.md)
- [The same command did not resume, and exited 0 with most files missing](restores/restore-resumption.md)
- [A restore in place needed room for all its large files, and trusted inode numbers](restores/restore-room-and-ids.md)
- [Hard links came back as separate files, with no remark](restores/restore-split-links.md)
- [Restores went wrong on NFS, under an automounter, under quotas, and where names fold](restores/restores-on-nfs-and-under-quotas.md)
- [Restores that could not finish, or lost names and attributes](restores/restores-that-could-not-finish.md)
- [What an earlier attempt had left in the veil filled the disk, and split links](restores/what-an-earlier-attempt-left-hidden.md)
- [A directory above a listed path kept the restore's time](restores/a-refusal-taken-for-a-users-change.md)
- [`--overwrite` lost writes that came close to its beginning, or to a rename](restores/writes-close-to-a-restores-steps.md)

## Browsing

- [A day picked a run that was resumed the next morning](browsing/a-day-picked-a-run-of-the-next-morning.md)
- [A live `diff` took 4.9 GiB on a deep tree with hard links](browsing/a-live-diff-held-the-paths-of-links.md)
- [A shared mount gave access back after a source got another name](browsing/a-shared-mount-after-a-new-name.md)
- [A shared mount kept open what had moved, where ids go by path](browsing/a-shared-mount-without-ids.md)
- [An import of old history reopened files in a shared mount](browsing/an-import-reopened-a-shared-mount.md)
- [Answers that misled a helpdesk](browsing/answers-that-misled-a-helpdesk.md)
- [`find`, `versions` and `explain` gave stale or false answers](browsing/answers-through-time.md)
- [`find --deleted` and `mount` held every file in memory](browsing/browse-memory.md)
- [Damage that `mount`, `diff`, `prune` or `copy` met did not count](browsing/damage-that-browsers-and-upkeep-met.md)
- [`dump` called a whole file "not whole"](browsing/dump-blamed-a-file-for-its-directory.md)
- [`dump` of a directory reported only the first damaged file](browsing/dump-reported-one-file.md)
- [`find --deleted` missed what a rotated directory had held](browsing/find-missed-a-rotated-directory.md)
- [Machines that differ from the one that began a run](browsing/machines-that-differ.md)
- [Searches left out what is kept](browsing/searches-that-left-out-what-is-kept.md)
- [`find --deleted` and `diff` were silent where they could not tell](browsing/silent-searches-and-diffs.md)
- [Dates picked the wrong snapshot](browsing/what-a-date-means.md)
- [`diff` and `dump` were silent on what they left out](browsing/what-diff-and-dump-leave-out.md)

## Forget, prune and check

- [A bundle that seemed unused](upkeep/a-bundle-that-seemed-unused.md)
- [A check of every file was forgotten after a clock went back](upkeep/a-check-forgotten-after-a-clock-went-back.md)
- [`forget --force` accepted a fall that nobody had been told of](upkeep/a-fall-accepted-untold.md)
- [A hold stood in for a snapshot's entry, and took the snapshot with it](upkeep/a-hold-stood-in-for-an-entry.md)
- [A report of damage named a file, and no bytes](upkeep/a-report-of-damage-named-no-bytes.md)
- [A retired source's damage could not be given up](upkeep/a-retired-sources-damage-could-not-be-given-up.md)
- [A short night looked like a sharp fall](upkeep/a-short-night-looked-like-a-fall.md)
- [A wrong clock chose what stays, and what a date gives](upkeep/a-wrong-clock-chose-what-stays.md)
- [A month before 31 March](upkeep/ages-at-a-months-end.md)
- [An old prune outlived the upgrade, and deleted all contents](upkeep/an-old-prune-outlived-the-upgrade.md)
- [`check` claimed more than it had seen](upkeep/check-claimed-more-than-it-saw.md)
- [`check` dropped what it had found](upkeep/check-dropped-what-it-had-found.md)
- [`check` passed a store that had lost snapshots or records](upkeep/check-passed-a-store-that-lacked-records.md)
- [Damage outside the snapshots, and two accounts in one repository](upkeep/damage-outside-snapshots.md)
- [Damage that was known changed nothing](upkeep/damage-that-changed-nothing.md)
- [What a drill found was not stored again](upkeep/drills-that-told-nobody.md)
- [`forget` kept every night of a backlog](upkeep/every-cut-night-was-kept.md)
- [`--force` waived what nobody had been told of](upkeep/force-waived-what-nobody-was-told.md)
- [A configured `forget` was refused if the backups had a typed name](upkeep/forget-and-a-typed-name.md)
- [No bounded rule lets `forget` keep what has moved into a closed directory](upkeep/forget-and-closed-directories.md)
- [`forget` was quadratic in the configured sources again](upkeep/forget-read-every-run-for-each-source.md)
- [`forget` removed the only sound snapshot](upkeep/forget-removed-the-only-sound-snapshot.md)
- [Backups of btrfs snapshots were never forgotten](upkeep/forgetting-views.md)
- [A full disk that could not be freed](upkeep/freeing-a-full-disk.md)
- [A file that replaced a damaged one stayed damaged](upkeep/heirs-of-damage.md)
- [Holds that were not placed, or came back](upkeep/holds-that-stand.md)
- [Kept copies make `forget` see a sharp fall](upkeep/kept-copies-and-the-sharp-fall.md)
- [Last copies expired by a count of nights](upkeep/last-copies-expired-by-a-count.md)
- [A prune without room said that no unused data stayed](upkeep/no-unused-data-without-room.md)
- [The weekly drill and `explain` took only one source](upkeep/one-source-drilled.md)
- [Outages gave exit 1, and a hung mount outlasted the deadline](upkeep/outages-at-the-start.md)
- [`prune` exited with 3 for good, over damage that no snapshot used](upkeep/prune-and-damage-that-nothing-uses.md)
- [`prune` could not free the disk that held its cache](upkeep/prune-could-not-free-the-disk-of-its-cache.md)
- [After a failed drill, `check --repair --from` mended nothing](upkeep/repair-after-a-drill-mended-nothing.md)
- [Lists of damaged files and receipts had no twins, and a drill kept quiet about the catalog](upkeep/twins-of-damage-lists.md)

## Copies, vaults and locks

- [A capped `copy` never gained in short windows](copies/a-capped-copy-never-gained.md)
- [A copy kept building on a rotten segment](copies/a-copy-built-on-a-rotten-segment.md)
- [A copy published on an old seal](copies/a-copy-published-on-an-old-seal.md)
- [`sheaf -r COPY` took the origin's configured ledger](copies/a-copy-took-the-configured-ledger.md)
- [A damaged last copy kept every later night out of the vault](copies/a-damaged-last-copy-stopped-all-pulls.md)
- [One junk object made `lock` accept the loss of a snapshot](copies/a-junk-entry-blinded-lock.md)
- [After one large pull, every later `copy` failed](copies/a-large-pull-stopped-all-later-ones.md)
- [A vault never got some of a class's months](copies/a-vault-never-got-a-months-extract.md)
- [An origin shortened the life of a vault's snapshots](copies/an-origin-shortened-the-life-of-a-vaults-snapshots.md)
- [`check` beside a `copy` saw damage](copies/check-beside-a-copy.md)
- [A copy from a read-only origin filled a mount point](copies/copies-from-a-read-only-origin.md)
- [A tombstone that anybody could write](copies/forged-tombstones.md)
- [Links and empty entries stayed out of a copy after `--full`](copies/links-stayed-out-of-a-copy-after-full.md)
- [`lock` let the last good inventory run out, or called one locked that was not](copies/lock-let-the-last-inventory-go.md)
- [`lock` exited with 0 for an inventory that restored nothing](copies/lock-took-any-deletion-for-a-prune.md)
- [`lock` exited with 0 for a repository without a key](copies/lock-without-a-key.md)
- [One fault stopped all pulls](copies/one-fault-stopped-all-pulls.md)
- [Pulls stopped after an erasure with `--keep-elsewhere`](copies/pulls-stopped-after-keep-elsewhere.md)
- [A copy that published what it lacked](copies/seal-of-a-copy.md)
- [An archived bundle was taken for lost, and a plain one for tape](copies/tape-taken-for-loss.md)
- [The vault's guards missed junk](copies/the-vaults-guards-missed-junk.md)

## Erasing and extracts

- [`erase` refused to run while another source's first backup opened](erasing/a-name-without-its-record.md)
- [A class lost months that it should keep for years](erasing/a-class-lost-its-months.md)
- [A copy that had erased more than its origin took no more pulls](erasing/a-copy-that-had-erased-more-took-no-pulls.md)
- [An extract lacked what `~lost` kept under a path outside the class](erasing/a-lost-directory-that-had-left-the-class.md)
- [Each sifted pull left the erased names in the copy](erasing/a-pull-left-erased-names-in-its-tables.md)
- [An extract lacked a file whose old name had left the class](erasing/a-stale-name-left-the-class.md)
- [A stopped erasure stopped the nights of keys that may not delete](erasing/a-stopped-erasure-stopped-the-nights.md)
- [An erasure changed a snapshot whose hold had been confirmed](erasing/an-erasure-changed-a-held-snapshot.md)
- [An erasure removed the ties by which its repetition, or a copy, would find the other names](erasing/an-erasure-cut-its-own-ties.md)
- [An erasure that stopped while it published said that nothing was erased, or hung every pull](erasing/an-erasure-that-stopped-while-it-published.md)
- [An old erasure kept a copy from adding to its packs](erasing/an-old-erasure-forbade-adding-to-packs.md)
- [An old trail took a colleague's file from a copy](erasing/an-old-trail-took-a-colleagues-file.md)
- [Erased files came out of a stopped restore](erasing/erased-files-in-the-veil.md)
- [Erased files came back, and pulls that brought none were refused](erasing/erased-files-that-came-back.md)
- [A pull could bring an erased name in the kept pages of a listing](erasing/erased-names-in-kept-pages.md)
- [Erased names stayed in patterns, receipts and etcd](erasing/erased-names-outside-the-tree.md)
- [A mount served erased pages from the kernel's cache](erasing/erased-pages-in-the-kernel.md)
- [`erase --everywhere` missed the same bytes of a small file](erasing/erasing-missed-equal-small-files.md)
- [An erasure of nothing exited with 0](erasing/erasing-nothing-succeeded.md)
- [`erase --owner --everywhere` took another user's copy, and her later work](erasing/erasing-took-another-users-copy.md)
- [`erase` and `prune` exited with 0 while bytes or names stayed](erasing/erasures-that-left-bytes-unsaid.md)
- [An erasure left names in the record of an older release's run](erasing/names-in-an-older-releases-run.md)
- [Small faults around erasing, extracts and `~lost`](erasing/small-faults-around-erasing.md)
- [Two finds beside erasures](erasing/two-finds-beside-erasures.md)

## Commands and monitoring

- [`status` and `abort` knew no run by its source's location](commands/a-run-by-its-location.md)
- [Five finds in the last fixes](commands/five-finds-in-the-last-fixes.md)
- [An open run of 0.7.0 was misread](commands/an-open-run-of-0.7.0-was-misread.md)
- [Alarms did not ring, and one rang for ever](commands/alarms-that-did-not-ring.md)
- [Counts and sentences that were false](commands/counts-and-sentences-that-were-false.md)
- [A typed `--name` fired a critical alert for ever](commands/a-false-alert-for-a-typed-name.md)
- [The configuration did not mean what the command line means](commands/a-file-means-the-command-line.md)
- [A published backup had the wrong exit code](commands/a-published-backup-had-the-wrong-exit-code.md)
- [Root's report went through another user's link](commands/a-report-through-another-users-link.md)
- [A site's commands could read the password](commands/a-site-command-inherited-the-password.md)
- [A summary that crashed](commands/a-summary-that-crashed.md)
- [The advice for Lustre's mask did not outlast the failover](commands/advice-for-a-mask-that-did-not-last.md)
- [Backups failed, and no alarm rang](commands/alarms-that-did-not-ring.md)
- [Another share passed for the source, and three lines were untrue](commands/another-share-and-three-false-lines.md)
- [With `POSIXLY_CORRECT` set, `^k` left out what it should have kept](commands/caret-in-a-pattern.md)
- [Commands that had only been stopped said that they had failed](commands/exits-that-said-failed.md)
- [False alarms, and counts that were wrong](commands/false-alarms-and-wrong-counts.md)
- [Machines find the night's run](commands/finding-the-nights-run.md)
- [Monitoring said that all was well while nothing was saved, and the reverse](commands/monitoring-that-lied.md)
- [`forget` removed the wrong source, or all of them](commands/naming-a-source.md)
- [A prune that resumes on another history](commands/plans-and-histories.md)
- [Three things about S3 that other tools took and Sheaf did not](commands/settings-that-were-passed-over.md)
- [`~/` and several lines in a configuration file](commands/shell-habits-in-a-configuration.md)
- [A closed pipe, and SIGTERM to all](commands/signals-and-pipes.md)
- [One function runs the site's commands](commands/site-commands.md)
- [Sources that waited kept a sound one from starting](commands/waiting-sources-kept-their-places.md)
- [Servers that return in turn](commands/servers-that-return-in-turn.md)
- [The Slurm example on a real Slurm](commands/the-slurm-example.md)
- [Summaries and `status` tell the truth](commands/true-counts.md)
- [Two false sentences of `erase` and `diff`](commands/two-false-sentences.md)
- [Giving up an older release's run left `check` failing](commands/an-old-run-without-its-twin.md)

## Tests

- [A cut that cut nothing](tests/a-cut-that-cut-nothing.md)
- [A job that was killed between two shards](tests/a-job-between-two-shards.md)
- [A shared mount judged a file by the wrong one](tests/a-shared-mount-judged-by-the-wrong-file.md)
- [A test could kill another test's command](tests/a-test-that-killed-another.md)
- [An oracle that wanted an edit undone](tests/an-oracle-that-wanted-an-edit-undone.md)
- [The oracle of mounts excused more than it said](tests/excuses-of-the-mount-oracle.md)
- [Four bugs that new seeds found in 0.7.0](tests/four-finds-of-new-seeds.md)
- [`latest` could mean the night before](tests/latest-with-a-silent-ledger.md)
- [simfs's client waited before the night's patience began](tests/simfs-waits-before-the-night-does.md)
- [Tests that failed now and then, or skipped in silence](tests/tests-that-fail-now-and-then.md)
- [Tests heard each other, and CI failed now and then](tests/tests-that-heard-each-other.md)
- [Whether a held backup can fail another test](tests/tests-that-hold-a-backup.md)
- [The judge failed nights with errors, now and then](tests/the-judge-and-partial-nights.md)
- [Three seeds that were known to fail](tests/three-failing-seeds.md)
- [Three system tests that failed under load](tests/three-failures-under-load.md)
- [Two rare seeds of the catch-up](tests/two-rare-seeds-of-the-catch-up.md)
- [Two tests took one port](tests/two-tests-took-one-port.md)
- [Checks of 0.7.0 that failed, and were not traced](tests/checks-that-failed-untraced.md)
