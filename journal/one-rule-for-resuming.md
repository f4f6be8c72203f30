# One rule for resuming

**The problem.** Backup, restore, check and prune each had their own code for an open run of their name, all of it in `cli/`, where
the simulator could not reach it. The four differed in ways that nobody had chosen: check gave up a run without asking whether it
was already decided, and then drove that run with the old options; only restore looked whether the run had moved on while it was being
judged; only prune knew a run that is sound but out of date. A backup's refusal did not say which option was meant.

**Now** `runner/open.cpp` is the only place that opens a run, and `Program::mayResume` has four answers: resume, finish first, replace,
refuse. The method is pure virtual, so a new program cannot forget it. The simulator's commands go through the same function. What it
does not run is the supervisor of job processes, whose whole matter is real process ids and descriptors; system tests cover that.

## Long parameters

60,000 exclude patterns are 4 MB, the run's record is written again at every stage, and etcd takes 1.5 MB.

| Where they could go | Verdict |
|---|---|
| With the run's other objects, before it opens | No. Nothing pins an object of a run that is not open, so a prune could list it, see no run, and delete it later. |
| With those, after it opens | No. A kill in between leaves an open run that nobody can work on, and a second command cannot tell that from a slow first one. |
| In the ledger, in pieces | No. It is the same race with the clean-up of keys, and etcd's database grows by megabytes each night. |
| **In a folder that prune ignores** | Kept. Each such run removes what it listed there *before* its swap. That can only belong to a run that has ended, or to a command whose swap expects the same version and so must fail. |

Listing after the swap was the first idea, and is wrong: a winner that is paused long enough would remove the next run's object.
Parameters of up to 16 KiB stay in the record, so the usual run pays nothing.

## Caps

Every `backup` used to write its own caps over the run's, so a second command without any lifted them. Taking the stricter of the two
would make `--max-ops 0` on a resume do nothing, and scripts use that. Taking whatever is given would let the timer's unchanged command undo
an administrator's `sheaf limit`. So the ledger also keeps what the last command asked for, and only a value that differs from it counts.

The price shows in a small test: a run capped at 300 requests a second, resumed without options, took 23 s where it had taken 1.

## The repository's own directories

They were left out by id. But ids are only unique within a filesystem: a fresh btrfs gives its first directory the same number and
generation everywhere, and a project vanished from a `complete` snapshot. On a mount below the source the id was computed differently,
and the repository was backed up into itself. A copy of the repository had new ids, which counted as other options.

A marker file would cost a lookup in every directory, and let any user hide one. So they go by path, as anchored exclude patterns after the
user's own. Bind mounts were the one thing that ids did better, so the mount table is searched for every path that leads to the same directory.
