# `restore --path` did not know where a source had lain before

**Found by** a tester of the tools.

`dump` and `SNAPSHOT:PATH` took an absolute path from a source's earlier place, and `--path` said that the snapshot lacked it. The lookup that knows those places read
all snapshots for each path, which a list of millions could not afford. `PathsInSource` now reads them once, and all commands use it.

**Test.** `test_a_restore_takes_a_path_from_where_the_source_lay_before`.
