# On CephFS, a write to a file that is dated ahead was never saved

**Found** while trying what a future mtime does to `ceph.dir.rctime`, on ceph-fuse 16.2.15 with two clients. After `touch -d 2090-01-01`, the ctime was 2090 too. An append and a `chmod` moved neither time.

**Cause.** A young version becomes settled once two backups have seen it, since that needs no clock of the server's. This assumes that a change gives a new time. On CephFS a write of the same size then went unseen, on every later night, under `complete`.

**Rule.** On CephFS, a ctime that lies ahead never settles. The file is read every night until that time has passed. A frozen view did so already. Such a file is not called `written_in_view`, though its ctime is after the view's.

A record that 0.6.0 has settled is still believed. A version that depends on the present time would have mended those, but could change within one reading. `touch` or `--full` mends them.

**Test.** `test_a_write_that_moves_no_time_since_that_lies_ahead_is_saved`.
