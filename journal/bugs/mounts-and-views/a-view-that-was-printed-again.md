# Last night's view was published with tonight's time

**Found by** a tester of sources. A device's view could not be released, and `--make-view` printed its path again. Each night was `complete` with its own time, and had the first night's bytes.

**Cause.** Only btrfs tells when a snapshot was made. Elsewhere the time was that of the command.

**Fix** (`runner/backup_view.cpp`). The ledger's record of views keeps the last one's instance and time. A view with the same instance gets that time, with a warning. So the age of the last complete snapshot grows, as it does on btrfs.

**Lists.** A tester of that fix found that two nights on the old view used up a list's hints, on btrfs too, so that later `complete` nights lacked a new file. Now a night whose view is no newer than the last one's,
and that has hints left from it, [hands them on](late-hints-and-the-same-view.md) (`backup/list/following.cpp`; `test_a_list_is_not_used_up_on_a_view_that_is_printed_again`).

**What lost.** To refuse it: a site may point several runs at one snapshot of its filer, and a filer that uses a handle again would never be backed up.

**Limits.** A view that is old when Sheaf first meets it, or that is not frozen, still gets the command's time: by itself it looks like a new view of a tree that has been still.
`test_a_view_that_is_old_when_it_is_first_met_is_not_taken_for_new` expects its failure.

**Test:** `test_a_view_that_is_printed_again_keeps_its_time`.

**Later.** What was left open here is [mended](../../the-earliest-time-that-can-be-proved.md).
