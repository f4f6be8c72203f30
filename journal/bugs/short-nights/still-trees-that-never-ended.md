# Untouched trees never became complete

**Found by** a tester of mounts without a log, in seeded scenes of short nights.

**The passes never fitted.** If a rescan fitted into a night and its passes did not, each night began anew and ended `incomplete`. A shorter night did better, since a rescan of two nights needs no passes. Now a rescan that has seen everything undisturbed stays open when its passes are cut, and the next night ends it by stillness. So every second night is `complete`, as of the night before.

The first version kept any such rescan open. `Turns.ADropAndTheOthersEditsBothGainEveryNight` then failed: a night with a backlog also drops its passes, and the other projects aged by a day.

**One view never settled.** A file's age counts from the view's making, so one that was young then was read again each night, and large ones were never all saved at once. The handover now has the view's time, and the stamp since which records are of it. Such a record serves for that view alone. It stays unsettled for the next, and keeps its `written_in_view` line.

That did not make the scene pass. By then more files were compared with the view's origin before they were read, and under the cap that comparison filled each night: 0 MiB in 20 nights. The first guess was the machine's load. A large file that was left pending now goes without the comparison, and is listed as `written_in_view`. Only the tester's scene shows this part.

**Fresh views gained half as much.** Comparing the files of the last ten minutes with the origin read each twice, so a capped first backup took 14 nights and not 8. btrfs never writes into an extent that a snapshot shares. So two files with equal maps of extents, after the dirty pages are written out, are now equal unread. That scene takes 7 nights.

**What remains.** A view is known again only by a time with nanoseconds, so one of unknown age is not, but its files are young for only a day. With `--cross-mounts`, only the files of the view itself are spared. An image begins anew after each mount, and so do [some long listings](a-listing-longer-than-a-night.md). A large file on tmpfs must be compared within one night, and that cannot be helped: its bytes change with no sign, so last night's comparison says nothing of tonight.

**Tests.** `NightsThatGain`, `test_same_view.py` and `test_slow_views.py`.
