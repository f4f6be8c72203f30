# Another share passed for the source, and three lines were untrue

**Found by** a storage administrator's trial on CephFS 16.2.

## Another share at the same path

`ceph-fuse -r` gives the top of every share the inode number 1, and the filesystem's name is the cluster's. So another share had the source's identity, and all projects counted as deleted. Any
top of a share is like that, unless a disk's UUID or an NFS handle says whose it is.

| Option | Result |
|---|---|
| Put the share's path into the identity | ceph-fuse does not tell it, and every existing source would be refused once. |
| Call the identity weak, so that one saved name must be there | Shares that are laid out alike still pass. |
| **The same, and one name must lead to its saved id** | Chosen. A top with only files is exempt, since those are saved over. The stored identity is unchanged. |

A weak identity cost each lookup of a deleted file three more calls, in case the disk behind the mount had gone. An open root with lasting ids cannot come to show another filesystem, so that is
now checked once for each time that it is opened.

## The lines

| Line | Cause | Now |
|---|---|---|
| "left this name during the run", of a file that is there | The note is about the file that had the name, and a job had saved another over it. Also, any listing whose inode number differs from the status's was taken for such a change: up to 195 entries a night under a trial that masked only one of the two. | The line says that a file of that name moved, went or was replaced. It is dropped if the directory never changed. |
| "proved by the change log", beside "keeps no change log" | The proof `log` also stands for fanotify. The report also called a night proved that had left work pending. | It names the kernel's reports, and says "not proved" of such a night. |
| `proved`, beside "did not hold still, so what moved may be missing" | The note speaks of the whole tree's instant, and a project can have one of its own. | The line excepts proved projects. Dropping it was rejected: the directory is still why the snapshot is `partial`. |

**Tests:** `test_another_share_with_the_same_top_is_refused`, `test_a_file_whose_listing_shows_another_number_has_not_left_its_name`, `test_a_report_names_no_change_log_where_the_source_keeps_none` and
`Projects.OneThatPausesIsProvedByAPinOfItsOwn`.
