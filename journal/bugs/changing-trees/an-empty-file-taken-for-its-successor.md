# The oracle takes an empty file for its successor

**The problem.** Seed 924 of `./dev mounts` failed once, and left no trace: `deleted: the last snapshot had file 240 (f45 in directory 3; moved at 0 moments; listed as ['slipped'])`.
It read as if a cut night had dropped the last copy of a file that never moved. The seed has three walkers, so no two runs are alike. It passed 56 more times, 32 of them under the filter of RHEL 8's calls.

**The cause.** The seed's tree starts with file 44 at `f45`, and that file is empty. So file 240 was saved over it. Of 12 traces of runs that passed, one has these steps in the first night:

1. An editor writes file 240, links file 44 as `old303`, and renames 240 over `f45`.
2. The snapshot has the empty file 44 at `f45`, which is right.

The oracle tells files by their bytes. An empty entry counts for each holder of the name that was empty during the night, and every new file is empty at first. So it believes that the snapshot has file 240 too.
If the next night meets `old303`, with one link, and closes before it comes to `f45`, it gives up `f45` as `slipped`. That is true of file 44. The oracle misses file 240, which no snapshot ever had.

These steps were then played by a script on the seed's tree, on ext4, with a kill and `abort --keep` planned at 36 drawn calls:

| File 44 | Nights that list `f45` as `slipped` | Of those, with file 44 stored as `old303` | The seed's message, but for the file's number |
|---|---|---|---|
| Empty | 9 | 9 | 9 |
| 32 bytes | The same 9 | 9 | 0 |

That the one failure took this way is an inference, since its trace is gone.

**Can `forget` drop a last copy?** Not in this way. Such a night does supersede the one before, since it drops no object, but it has the saved bytes under the name that they now have. The next whole night has the new file.
`tests/backup/short_night_names_test.cpp` checks that for each call at which the night can close.

**Wrong guesses.** The filter has no part in it, nor has a directory that is found again. A stale link in a directory that is removed or moved during the night cost no name in 7,320 pairs of a change and a cut.
Some 8,000 drawn histories of six nights never dropped a name of a file whose links all stood still. They did find [another fault](a-moving-link-cost-a-still-one.md).
To ask why the 240th file had one of the first names would have been quicker than all of these.

**The mend.** Root now gives every object its serial number as its group, as it did for directories, so an empty entry says which file it is. That makes the oracle stricter: an empty file can no longer stand in for another.
`tests/mounts/test_oracle.py` has the scene, and the real loss of an empty file beside it.

| Mend | Why it lost |
|---|---|
| Ask for no last copy where an entry could be either of two files | It would miss the loss of an empty file. |
| Say that a file which is made with contents was never empty | A walker can meet it empty where users go by the clock, so this trades one false alarm for another. |
