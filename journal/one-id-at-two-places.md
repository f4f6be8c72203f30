# One id at two places

**The problem.** A server that exports btrfs subvolumes as one filesystem shows each with the inode number 256. On a mock, two such siblings gave a `complete` snapshot in which one directory was gone and the other's file had its bytes.
One with the root's number gave no end: 18,750 files "saved" of 3 in 40 s. A handle with the root's id leads to the root, so the walk went round.

**The rule.** One of the objects keeps the id. The other's name is an error, and both are listed (`backup/walk/shared_ids.cpp`).

| Where it shows | What happens |
|---|---|
| An entry has the root's id | The source refuses it. |
| The walk meets a saved object at a new place | It asks the old place too. An honest move fails that at the first lookup. So what was saved goes on being saved. |
| Two new objects have too many names at the end | Their rows are mixed by then. One name is given the id, and the run walks again, with the contents that it has stored. Later nights need no second walk. |

**Telling it from a move.** The two names are asked in turn. If the ctime goes from one value to another and back, twice, they are two objects. With equal ctimes, both must be found in each of 32 rounds, and then be listed,
since a client can go on finding a name that has gone. Files with several links and equal attributes are links.

| Option | Why not |
|---|---|
| Fail the run | One user's subvolume would stop everyone's backup. |
| Go by path for the whole source | All would be saved, but one such directory would have a site's every file read again, and its hard links parted. |
| Drop both names, with no second walk | What lies below the two shares numbers too, and may have overwritten the record of a file elsewhere. |
| Walk again every night | It needs no check in the walk, but doubles each night. |

**Wrong guesses.** Any of the names seemed as good an owner. But where one lay below the other, both were lost, in two test runs of four. The one nearest the root now wins. And a name is sought by its path too, since after a pass its directory may be known only as its twin.
Nothing below such a pair is given an id in the same round: it once went to a file that the second walk left out.
A test that never ended looked like the old loop. Its mock listed no inode numbers, so each directory seemed to have been replaced, and was chased 16 times at each level.

**Left.** A night that closes before its names are settled cannot ask. It is `incomplete`, and the next rescan finds the pair.

**Tests:** `tests/system/sources/test_shared_ids.py`.
