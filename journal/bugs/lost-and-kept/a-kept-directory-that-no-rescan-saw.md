# A directory that a cut rescan kept was never looked at

**Found by** a sweep of `EqualNights`, in seed 906307: a `complete` snapshot had a file that had been deleted three nights before. An edit would have stayed unsaved in the same way.

**Cause.** The source has a lasting log, and is rescanned by paths. During a gap in the log, a file was deleted, and a directory above it moved into a new tree. The rescan's walk ended, but the night closed before that
new tree, so the directory was kept at its last place, unlooked at. Since the walk had not been cut, the next night followed the log. It met the directory, knew it, and took it as it was.

**Fix.** A rescan by paths that keeps anything at its last place counts as cut short. The next nights then mark all directories as unseen, as they do after a cut walk. A rescan by ids has looked at the object wherever it is.

**Cost.** After such a night, one more look at the tree.

**Test.** The seed is in `EqualNights.WithSeedsThatHaveFoundFaults`, and failed before.
