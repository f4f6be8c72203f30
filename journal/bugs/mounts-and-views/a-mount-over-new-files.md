# A crossed mount that came during the run hid files under `complete`

**Found by** a tester of fixes. A mount came over a directory that had never been saved. The night was `complete` without its files, and listed nothing. Over a saved directory it was listed, but new and changed files there were just as absent.

**Cause.** A new mount was only weighed against what the last snapshot had under its name.

**Fix.** The source tells of any mount that the run's marks lack, and that name is an error of the night. It is one even if the walk had been there before, since no pass can then prove the covered directories unchanged.
A file that is covered between its listing and its reading fails too, so a mount that goes again before the next pass is still noticed.

It is no error if nothing is covered. Root sees that through a private copy of the mount beneath. An automounter's mounts cover nothing, and nor do those that NFS or ZFS make by themselves. Those two were not tried: the test kernel has no autofs.

**What lost.** An error on the directory itself would outlive the night, for as long as the last version is kept. So the note is on the name. It is `hidden` with the error flag, which older releases can read.

**Cost.** Such a night is `partial`. A plain user cannot look beneath, and so gets that also for a mount on an empty directory.

**Tests.** `test_a_mount_that_comes_over_what_was_never_saved`, `test_a_new_file_that_is_covered_between_its_listing_and_its_reading`. Three older tests expected `complete` here, and now expect `partial`.
