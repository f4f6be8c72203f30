# `find`, `versions` and `explain` gave stale or false answers

**Found by** testers of restores, of short nights and of mishaps.

| It showed as | Cause | Fix |
|---|---|---|
| `find --deleted` named the snapshot with the draft, not the final text | A name that an object lost was taken for a path that was lost, and only printed paths were remembered | Every lost path is remembered, whatever the tests say, and so is each moved directory with the snapshot that had it |
| History ended where a source's mount point changed | The typed path was resolved against each snapshot's own location | It is resolved once for the source |
| `explain` called an excluded file "newer or mistyped", and waited on its own input | It opened the backup's pattern files as they are today | It reads the patterns that the snapshot has |
| A deleted file `build` was "excluded by `build/`"; an invalid tag "marked a cache" | Guesses | The last snapshot that has the path tells its type, and the tag is read |
| `explain` denied a file below a pending or closed directory | It looked at the nearest directory only | It looks at all above |
| `diff` and `versions` saw no difference after `--full` had stored rotten bytes | An equal version was taken for equal bytes | Contents that were stored again are compared, by their digests where they have some |
| `dump` split a link, and `du` counted it twice | A kept version has the count of links of its own day | Its names are counted |
| `hold ""` listed the holds, with exit 0 | Only options were checked for empty values | Arguments are too, but for a PATH |

**A wrong guess:** that the patterns had to be added to the format. Every release has stored them, in what a comment called a digest. But
format 1 has ids where format 2 has the patterns of the repository's own directories, and the first version stumbled over those.

**Tests:** `tests/system/browse/test_through_time.py`. Its first draws writes, saves by rename, links, moves, a new mount point and `forget`, and holds
the answers against the trees themselves. All four of its seeds fail on 0.3.0.
