# `erase --everywhere` missed the same bytes of a small file

**Found by** a tester of the operator's tools. A key of 400 bytes was replaced by an equal copy, and later moved. After its erasure, the first snapshot still had it.

**Cause.** An erasure gets from one id to another by the contents that they share. A backup shares none under 2 KiB between two ids.

**Fix.** For each small file that it takes, the erasure looks up what else has had its paths, also in directories that were replaced. Those with the same owner and bytes count as sharing its contents, and their paths count in turn.
It compares digests, or reads both where one has none.

Sharing small files in the backup too would be one line. But it would mend no snapshot that exists, and cost every night a search.

**A tester of the fix** found three wrong guesses in it.
- Larger files share their contents only from one night to the next. After `--full`, or a deletion and a restore, they share nothing. So every size is now compared, a large file by the digests of its chunks.
- An erasure by owner was spared the search. But `--everywhere` also takes a file's versions of later owners, and those have namesakes.
- Directories counted as one if they had ever had one name. So an equal file in a second folder that was once called `new` went too. Each name now carries the snapshots in which it led there.

**A tester of that** found two regressions.
- Whatever had ever had the path counted. So another project's equal file went too, since both had come through one inbox. Now a file counts only if it is first seen where the other was last seen, and later. The next tester showed that this missed a save that keeps `f~` for a night. So one that has the other's path on the very next night counts too, as it does when a backup shares contents.
- A folder that is made anew each night cost the cube of the nights: 87 s for 100 files and 30 nights. Each of its ids searched all the others. Below the selected path all is chosen anyway, so nothing is searched there.

It also found that a successor with other holes, or with a digest of another algorithm, was missed. At first the bytes were compared only up to 4 MiB, and what could not be read counted as equal. So a large successor stayed with exit code 0, and a different small file was erased if either was damaged.

**One rule for all sizes.** The two versions are walked piece by piece. A first walk reads nothing, and ends at the first comparable digests that differ. Only then are the pieces read whose digests say nothing, so an ordinary edit of a large file costs no read.
A piece that is damaged or on tape leaves the answer open. To erase the file cannot be undone, and to keep it in silence is false. So it stays, the receipt stores its id and shows its path while a snapshot has it, and the exit code is 3.

**Cost.** `erase --path` makes three more lookups for each file. This was not measured at scale.

**Tests.** `test_files_count_that_had_the_same_path_and_bytes`, and those after it.
