# Settling between close backups

**The problem.** An administrator copied a tree to CephFS, and tried seven backups in a row. Each read all of it again. A server's clock may be wrong by any amount, so the newest files of a quiet server settle only when two equal sightings lie ten minutes apart. The earlier sighting was always the last backup's, and so backups that came every few minutes never settled anything.

| Option | Why not, or why |
|---|---|
| A time of first sighting in each unsettled record | A change of format, and bytes for each file |
| Compare with an older snapshot too | A second lookup for each file, in a catalog that may have been pruned |
| **The row's stamp** | A record that is found the same is not written again, so its stamp already names the night. The handover keeps when the nights of the last hour ended, at most one for each 30 s. |

**Result.** With backups 0, 3, 6, 14 and 15 minutes after the first, the fourth settles the file and the fifth reads nothing. Before, none did. Within the first ten minutes each backup still reads young files again, as it must.

**Test.** `test_the_newest_file_of_a_quiet_server_is_not_read_every_night[minutes]`.
