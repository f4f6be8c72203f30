# A backlog stalled, or nights had no snapshot

**Found by** testers of short nights and of field cases: with `--stop-at`, the first backup of a local tree stopped gaining; one gap made every later
night a rescan; one user's drop cost everybody their snapshots; a large directory on a mount was never finished.

**Cause.** A rescan had to look at everything in one run, and read what was owed as it went. One that was cut began again at the root, and was then
not allowed to close. A pending directory had all its saved names looked up again.

**Fix** (`backup/night/long_rescan.h`). The first night of a rescan is as before, but leaves what is owed, and drops of new names, for after its look.

- With a lasting log, the next night marks every directory as unseen, owes the root, and follows the log. That is the mechanism which already served
  directories that could not be listed. It gained three rules: an object that keeps its last place is read when it turns up, so is one that moves late,
  and a last stage takes any marked directory that nothing leads to.
- Without one, a table carries the directories and names that are left. Later nights find them by path and use no log. Each listing is followed by a
  look at its directory's ctime; any change since the beginning, and any name that the passes have changed, leaves the end unproved.

**What failed on the way**, each found by `EqualNights` or `Closing`:

- Listing a directory again for each pending file stalls if the file is left to a later stage, as large and linked ones are. Those are taken one by one.
- So does listing it again for a name that is only kept. Those names are carried, and taken away without a call.
- `--full` found the paths of a thousand files before it read one.
- A fresh snapshot that the command only picks makes every file young, so each look read all again and what was owed never caught up. Reading a young
  file now counts as part of the look, and a long look that finds no change is not soon repeated.
- A directory that was pending only by its attributes lost its note once they were read, with its entries still unseen.

**Not done.** With a lasting log, the first night's look is not kept: keeping it needs the marks before that night's catch-up, when there is no time to
make them. A rescan by id cannot keep its place, so without a lasting log a run with a deadline goes by path.

**Costs.** Without a lasting log, a run with a deadline makes one more call for each directory. The marks are one scan of the names, and a row for each directory.

**Tests:** `EqualNights.LoseNothingGainAndEndComplete`, `tests/system/nights/test_long_rescans.py`. `Closing.Each*` now judges the nights of one look as one run.

**Found in the fix** by a tester who read it, and mended: the night that ends a restless look dropped a directory that had moved behind it, and now keeps
it as any unproved night does; a night that went on passed over files that a check had found damaged; and a view that the command only picks may be
older than the command, so there only records prove a directory still. `LongLook.*` test the first two. The third was shown by the tester's script alone.

**Trials.** A first backup of 16,000 files in windows of 5 s, with the dates a day apart and default settings, ended `complete` and restored equal after
17 nights through `simfs://`, 26 through its mount, and 15 on ext4 as a plain user. `EqualNights` fails at its first seeds before this change.
What a long sweep then found is in [what-long-looks-missed.md](bugs/short-nights/what-long-looks-missed.md).

**On release 0.3.0** (36bb3a4) `EqualNights` fails 12 of its first 30 seeds: 8 are not complete in time, 3 lose a copy and 1 loses a name. To build there it had to do
without its checks of a night's gain and of `supersedes`, whose tables and field that release lacks.
