# A copy from a read-only origin filled a mount point

**Found.** A tester of the operator's tools pulled a copy from an origin that was mounted read-only. With the copy's disk
unmounted, `copy` made a new repository beneath the mount point.

**Cause.** The note that a place has held a copy was kept only in the origin.

**Fix.** The account's cache keeps it too. If neither can be written, a new copy needs `init`.

**Where no note names the place**: in the first copy after the upgrade from 0.3.0, or with a read-only origin and a cache that has been emptied. There
the place itself is the evidence. If the way to it ends at an empty directory that is no mount, or at a dead link, a new copy needs `init`.

So it does if `/etc/fstab` names a mount above it that is not there. After an upgrade it also does if the place's parent is missing, as when a mount point vanishes with its disk.
That rule was first given to read-only origins too, where it refused a plain first copy that the cache could note.

**What is left.** A mount point that no table names and that holds stray files, or that is the place itself and has vanished, looks in every respect like a new place. To refuse those too would
refuse every first copy of an upgraded repository.

**Tests.** `test_a_copy_that_only_reads_its_origin_fills_no_mount_point`, `test_a_mount_point_with_stray_files…`, and `test_a_copy_that_an_older_release_may_have_made…`. The last two went when [`copy` stopped making repositories](../../copy-makes-no-repository.md), which ended what was left.

A tester of the look at `/etc/fstab` named the mount point there through a symlink, as with `/mnt -> /var/mnt`. Only the resolved place was compared with it, so `copy` filled the disk beneath. The place as typed is
now compared too; resolving the table's entries could hang on a dead server. `test_a_mount_point_with_stray_files_is_known_by_the_table_of_filesystems[link]` failed before.

All of this went in 0.5.0, where [`copy` makes no repository](../../copy-makes-no-repository.md).
