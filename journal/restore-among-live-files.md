# A restore changed live files that nobody had selected

**Found by** testers of restores, of field reports and of mishaps, and by reading the seeded test, which left one case out.

| How it showed | Cause | Fix |
|---|---|---|
| Without `--overwrite`, files were replaced and attributes reset in a read-only directory, in one that had been given the sticky bit, and in one of mode 1700 | A directory's mode said whether it was the restore's own, and a reopened one counted as that | A record says so (below). A reopened directory has an origin of its own, and only gets its mode back. One that is taken over stays foreign. |
| Restoring a symlink in its place destroyed the file that it led to | TARGET was resolved to its end before it was known to name a file | The last link is kept, unless it is the way to a directory that takes the file in |
| `--exclude /source/db` matched nothing, and `db` was overwritten | Only `backup` had the check | One function for both, with the source and TARGET as roots |
| `--path a/b/f --overwrite` replaced the link `a/b` | Replacing did not ask whether the name was selected | It is `kept` |
| A restore wrote into its own repository, or its own scratch | Only a TARGET *inside* the repository was looked for | Those directories are found below TARGET, through bind mounts too, and `kept` |

## The record

| Option | Verdict |
|---|---|
| Believe the mode while the staging directory exists | It always exists while a restore runs, so a user's directory is still mistaken. |
| A list in the staging directory | Users are told to delete that after `abort`, and it goes before the directories are finished. |
| A marker file in each directory | A late walker could put one into a finished directory, and move its time. |
| **An xattr on each directory** | It lasts exactly as long as it must, and goes with the saved attributes. |

`mkdir` cannot set it, so an empty directory of mode 1700 also counts, if it has changed since the restore first began. That time is in a name in the staging directory, by the
target's own clock. On a target without xattrs, and after an attempt by 0.3.0, the time decides; a user's directory of that mode is put on record as theirs before the restore changes it. A second pass asks the first one's table.

**Cost.** Two more calls for each directory. Without xattrs and without the staging directory, unfinished directories are `kept` (exit 3) until a restore with `--overwrite`.
A restore into a home that holds the cache exits 3, with one remark.

**Tests.** `test_restore_in_place.py`. The seeded test no longer leaves out directories of mode 1700, and now holds directories to the rule too.

## Found afterwards, by a tester of the tools

| How it showed | Cause | Fix |
|---|---|---|
| A restore in place put the files that a mount had covered for months over that mount's live ones | Any directory of the name was entered | Where the snapshot lists the directory as hidden, and the target's is a mount or subvolume, nothing in it is replaced. Staying out of one that is not empty was tried first: a replacement disk then got only its first path. |
| It stripped the ACL from each mount that the backup had not crossed, and gave a nested subvolume its stand-in's owner | The stand-in's record was applied as if it were the mount's | A directory that is there is left alone |
| `--suffix .old` put a file under a name that the restore was yet to link | Only the target was asked whether the name was free | So is the snapshot |
| Xattrs that filled an ext4 inode did not all fit an equal one | They were set in name order | The largest go first |
| Of two equal small restores at once, one called its files `failed` | The later one removed the earlier one's staging area | The earlier one notices, waits for the other, and looks again |
| The first check of patterns written from PATH knew only plain ones that start with `/` | It looked them up as paths | It asks the pattern itself whether it can match below PATH |
| The first fix for links replaced `/scratch`, a link to a directory, when a symlink was restored into it | Any link counted as the place of a link | Only one of the same name does, or one that leads to no directory |
