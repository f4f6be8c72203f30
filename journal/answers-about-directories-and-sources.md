# Answers about a directory, and about a source

**Problem.** A week of nights as a site would run them showed answers that were true of one record and false of what was asked.

| Asked | 0.4.0 said | In fact |
|---|---|---|
| `explain` of a project that a short night had not reached | "is backed up, but it was not read" | 0 of 20 files were saved |
| `explain` of a project with a file that no night could read | `saved`, with the directory's mtime | That file was in no snapshot |
| `status` after one of two sources had failed | "no run is open" | That source had no backup |
| The summary of a short night | "387 pending, with 0 B in the files among them" | 70% of the bytes were lacking, in directories not yet listed |
| `find --deleted` | "deleted" | It was only excluded |

## A directory

`explain` now goes through the snapshot's notes, and counts those below the directory by how they count in a verdict. If something is lacking and no file below is saved, the answer
begins with "is NOT backed up".

| Option | Result |
|---|---|
| Walk the subtree, and ask each entry for notes | Its cost is the project's size, also in a snapshot that lacks nothing. |
| Store sums for each directory | A new table, and a write to each directory above every note. It would not serve existing snapshots. |
| Look up each note's path | Chosen. It is free for a clean snapshot, and otherwise costs what `skipped` does. |

`find` asks the latest snapshot for the stub that an excluded name leaves. Matching the saved patterns would have called a file excluded that was deleted too, and would have missed cache tags.

`./x` starts at the working directory only for the commands that name no snapshot, and only if it then lies in a source. In `dump latest ./x`, scripts mean the snapshot's root, as with tar.

## A source

`status` has a line for each head in the ledger, and for each configured source without one. That alone would still show a source that failed tonight as "complete", 34 hours ago. The records of runs cannot
tell more, since most failures come before a run opens: a missing path, another filesystem, a view's command. So a backup that fails writes its message to `failures/SOURCE` in the ledger, if it can within 3 s.

The record names the snapshot that was then the newest, and is void once there is another. So a good night writes nothing, and no two clocks are compared. Noting each attempt at its start would also catch a
killed command, but would cost every night a write, and would have to open the repository before the source's path is checked. A source that is neither configured nor known is not noted, or each typing error would stay for ever.

## Two servers after a comma

A second, separate S3 server that was added as an endpoint was called "a copy of the repository", with the advice to rebuild the ledger. Following that would have scattered objects over both. And the refusal
was luck: it rested on one marker going to the new server. A location that is new to the ledger is now asked for its config through each endpoint alone. One that is silent proves nothing, so a member may be down.

**Tests:** `tests/system/browse/test_explain_directories.py`, `tests/system/commands/test_status.py`, `tests/system/repository/test_places.py`.
