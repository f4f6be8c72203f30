# All machines map ids alike

**Problem.** A joining machine whose mount maps one user otherwise saves that user's files with a wrong owner. Release 0.6.0 had each joiner [ask the `backup` command](bugs/engine/an-owner-that-only-a-joiner-saw.md), through the ledger, about each new owner and each new or changed file. That was on every Lustre or NFS cluster, sound or not.

| Measured on 0.6.0 | With the questions | Without |
|---|---|---|
| A sound site loses the command's machine; 30,000 files | 31,583 entries listed as `lacks_attributes`, and the restore exits with 3 | None listed, exit 0 |
| A backup by two mounts | 10.5 s, twice | 5.9 and 7.1 s |
| The same, with the command lost | 31 s | 10 s |

It also sent every joiner's files through one process, against the second rule of the design.

**No check can find every such mount.** A joiner finishes a run alone, and shows a file as 2077's. In one history that is its owner. In the other the server says 1042, and this mount maps it. Every call gets the same answer in both. With a live command, only a second look at every file from one machine would tell, and that is the cost above.

**Decision.** It is an assumption, and `join` tests it on a sample (`runner/witnesses.h`).

| The sample | Before | Now |
|---|---|---|
| Entries | 128, 16 of a directory | 2,048 names in 32 directories, level by level. Each gets an equal share of what is left, so that a huge one hides no other. Its files are left after two in a row with no new id. |
| Witnesses | 16 | One for each group, and for each user one that is open to others and one that is not; 64 KiB of paths at most |
| Time | 1 s | 2 s, also for the joiner, which used to compare nothing if its server was slow |

The bounds come from a plain small backup: 1,000 files on the simfs mount, with an owner for each directory.

| The sample | Requests for each file |
|---|---|
| None | 11.9 |
| Each of 2,048 entries, by its path | 14.6 |
| The same, from its directory's descriptor | 14.3 |
| Files only while they show new ids | 12.8 |
| And only 32 listings | 12.2 |

A local disk has no sample. The mounts below the root share another 2,048 looks.

**A wrong guess.** The wider sample alone still let the known example through. It runs on FUSE, where one changed owner was excused as a `chown` that moves no ctime. That excuse is now only for a command that resumes, and only if the witness's ctime equals its mtime. So on such a mount a `chown` of a witness turns sound joiners away for that run. That costs time, where the excuse cost an owner.

## Large files

A version hashes the owner. With one user mapped otherwise, each machine took the other's version for a change, and a `complete` backup had 0 of that user's 4 untouched large files, all listed as `busy`.

Ranges are now read under a version without the owner (`Versions::forRanges`). A real `chown` still shows, by the ctime. The stored version keeps the owner: otherwise every file would be read again after the upgrade, and a sound machine would no longer mend a wrong owner. A Lustre file without a data version falls back on its status, and follows the same rule; that was read, and not run on two mappings.
The ends of a growing file (`walk/growing.cpp`) need nothing. They are read without a version, and another number there only costs a second reading.

**Tests.** `test_joiners_owners.py`. All of it fails on 0.6.0.

## The sample's cost

A backup of 24,000 files through a mount of slow servers took 15.6 s for 0.6.0's 13.2, and we blamed the new window's even shares. But the walk differed by only 1.2 s. A trace showed the rest before the first job: the sample made about 300 calls of 2 ms, one after another. It now surveys up to 16 directories side by side, and takes their results in order. A backup of 3,000 files there takes 2.7 s for 3.3, of which 2.1 are its walk (single runs).

On NFS the sample also adds about 100 requests to each run, since its 32 listings age in the client's cache before the walk comes to them. A rescan of 2,000 files makes 1,410, where 0.6.0 made 1,090 to 1,310 and the guest's test allows 1,400. With 4,000 files, NFS 3 passed and 4.2 did not, so the walk's pace matters too. The test was left as it is, and fails.
