# Files behind a server that is down counted as deleted

**Found by** trying other sites' mishaps on a real GlusterFS 10.3. With one of three bricks down, its names are neither listed nor found, and no call fails. The night was `complete` with 86 of
120 files, every project was proved, and `forget --keep-last 1` removed the last copies.

**Cause.** [The test for damaged directories](../short-nights/listings-cut-short.md), that a saved name cannot leave a directory whose ctime stands, was applied to local disks alone.

## What counts as evidence

| The directory lacks a saved name, and | Verdict | Why |
|---|---|---|
| Has the recorded ctime and mtime | The mount denies names | The promises assume that one of them moves. |
| Has an earlier ctime | The same on a server with lasting ids | A directory that is spread over servers may show the latest time of those that answer. On a disk, in a view or by path it is a rollback or another directory. |
| Has times that prove nothing, and the filesystem has shrunk by 2% | The same | mergerfs shows the first branch's times, so an ordinary deletion on the second moves none. Only its size tells that from a lost disk. |
| Has changed, on GlusterFS or a union that has shrunk by 10% | The same | Otherwise a site whose directories all change has no witness. GlusterFS went from 65,535 blocks to 43,690. The bound is high since a brick on ZFS changes size with its use. |
| Also has a new name under its old time | No evidence | It dates no names, as a filer's `.snapshot`. |

Before a first denial counts, the task waits 2 s, or sshfs's 21, and asks again, since no call gets past a client's own cache. A name that a list of changes gives, or that goes between a listing and
its lookup, is held against the same times.

The old test needed a last night that was a proved rescan. A busy site has none, so the names themselves now tell: one whose row is no younger than the directory's record was listed after that
record was taken. What the passes keep without a listing is written later.

## What follows from it

| Option | For | Against |
|---|---|---|
| Only that directory keeps its names (the trial, one line) | Passes the case | Directories that changed that day still dropped files, into `~lost`, and their projects stayed proved. |
| Walk again, believing nothing | Simple | Twice the night, and a night with a deadline has no time for it. |
| Put every removal off until the walk has ended | Exact | Changes the order of every healthy night. |
| **Give the names back before the seal** | Covers every way in which a name goes, and costs a healthy night no stage and no request | Files that were given back are read again once they show. |

The code that gives a new directory the entries of its path does the work: each directory is its own heir. The mount's top is listed too, because files that were never saved may be missing
from any project. That also makes the next night from a list or a log look at all of it. A disk's top is not, since its damage lies in single directories.

`--accept-missing` ends the doubt. `touch` on each directory would not do for a lost brick.

## What the seeds found

Seasons of healthy nights, with churn, errors, deadlines, lists and whole seconds, must never blame a server. Seasons with a third of the files withheld must lose no copy.

- A night from a list that is cut short renews a directory's record without listing it: 5 false alarms in 2,100 seasons. The handover now says above which stamp records prove nothing.
- A directory that was given back has its record and its names under one stamp, so it became a false witness after the outage: over 8 in 3,000 seasons. The same stamp covers it.
- Where ids open, `~lost` took the source's word that a withheld file was deleted. It now asks nothing on such a mount.
- With the root unlisted, `(the rest)` was still proved. It is now graded like any project whose top cannot be listed.

**A wrong guess.** GlusterFS was expected to show earlier ctimes with a brick down. In six directories of six it showed the same to the nanosecond, as their last change was a `mkdir`, which goes to every brick.

**Left.** A first backup, and a mount on which every directory that lacks names has changed while its size tells nothing, give no evidence. Neither does a union that is crossed, or that loses under 2%.

**Tests:** `DeniedNames.*` in `backup_test`, and `test_absent_disks.py`.

## A quota is not the pool's size

The size was first taken at the source's root. On a real GlusterFS, a directory with a quota shows the quota as the size: 100 MiB on a volume of 256. So a new quota made each night with a deletion `partial`, and a standing one would have hidden a lost brick. A pool is now measured at the top of its mount. A quota on that top itself still counts as the size.
