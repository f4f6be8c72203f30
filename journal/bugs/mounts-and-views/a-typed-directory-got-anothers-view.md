# A directory that was backed up by hand got the configured source's view

**Found by** a tester of the operator's tools.

**How it showed.** `[backup]` had `source = "/home"`, and a `make-view` that named that filesystem. `sheaf backup /etc` was `complete`, and its snapshot held the homes.

**Cause.** The table stands for one source there, but was applied as defaults for any.

**Fix.** Another source takes from such a table only what describes no tree: jobs, caps, the deadline, and exclusions by name. The list names what is kept and not what is dropped, so that a new option is safe by default.
A directory is still the table's own source if its name is typed with `--name`. One `changes` file under `[backup]` for several `[[source]]` tables is refused, as it is on the command line.

**What failed.** A tester of the first form found that `sheaf backup home`, typed in another directory, matched the source by its name and was then read as a path.
That form also dropped all exclusions and `cross-mounts`, so a backup of one home stored the `.ssh` that the site had excluded.

**Cost.** The table's `exclude` patterns that name a path no longer apply to other directories. Those of an `exclude-file` still do.

**Tests.** `test_another_directory_gets_nothing_that_describes_the_configured_source` and `test_several_sources_cannot_share_one_list_of_changes`.
