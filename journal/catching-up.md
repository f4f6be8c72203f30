# Catching up with the change logs

The problem: a walk takes hours while the tree changes, each metadata server has its own log, and the logs have no
common order. The protocol (docs/churn.md) came from an executable model that keeps its sets in memory. This entry
is about running it on a billion files, and about what the real code's tests found.

All times here are from one shared 32-core machine at a load average of 45 to 90, with simfs on it too. They
vary by a factor of two or three between runs, so CPU seconds and operation counts are the better guide.

## Sets as tables

Each set of the model is a scratch table, which the engine sorts and frees of repeats anyway. A step is then a
join of such a table with the catalog. Three things differ from the model, each to save calls:

- The catalog's names are looked up again only for objects that a record *moves*. A write cannot make a name wrong.
  A night that only writes makes no lookup.
- An object that only lost its last name is not opened to learn that it is gone.
- A dead directory is kept only once something known has left it. Keeping all of them, as the model does, gave 2 to
  8 directories with made-up attributes in each run of 200,000 files under 5,000 changes a second.

The model settles files greedily in one loop. Here a file *claims* its best free name in one stage, the first row
of each name wins, and losers claim again. That takes two stages unless names are contested. Directories are
settled in one task, since each one's choices depend on where its ancestors went.

Nothing is dropped until all is settled. An object that has lost its name in step 3 may get one in step 6, and
dropping a directory of 40 million files in between would mean reading them again. At first, what a listing lacked was still dropped
at once. Settling could then give a file a name in a directory that was gone, and the audit refused the run.

## Copying the logs

The first plan was to copy and clear for the whole run, and let the next run read the copies. Then a copy can span a cut, so
it needs an index for each change, and a replaced lead that still copies can clear past a cut before that cut is
verified. Instead copying ends with the walk. The lead writes a stop mark, lists the copies, and only then cuts; a copier
clears only if it finds no mark after its copy is durable. So nothing is ever cleared past the first cut, and copies never
outlive their run. The price is that the source keeps the catch-up's own records, which is far less than the day's
worth that it keeps between runs.

## The size of a task

| Tasks | Commit | Measured, 10 million files, 16 walkers |
|---|---|---|
| Ranges of 16,384 rows, cut into batches of 512 by the walker, 8 at once | "Catch up with the change logs" (21e7d26) | under churn: following 0.25 s a round, settling 4.0 s |
| The lead cuts ranges of 256 rows; 512 to a batch, 2 at once | "Spread small catch-up stages over all walkers" (87bcd54) | under churn: following 0.05 s a round, settling 1.2 s. A 1% night: 12.5 and 11.9 CPU s |
| The same, 128 to a batch, 8 at once | "Join in batches of 128 rows, eight to a walker" (12ce59e) | a 1% night: 11.1 and 16.4 CPU s |

My wrong guess for the slow settling was the single task for directories. The progress lines showed one busy walker in the
stage for *files*: it had started every batch of a small table at once, and left nothing to steal.
The last two rows cannot be told apart on a directory store, where the profile of a 1% night is flat: loading
catalog blocks takes 16%, and capturing 10%. I kept the third, guessing that S3 would want many small joins in flight.

## Joins on S3

That guess was wrong. On separate machines, with 100 million files and a MinIO that serves about 800 GETs a second, a night of a
million changes took 63 s, where reading the whole catalog once takes 4 s. Small tasks shared pages of the catalog but ran on
different walkers, and lookups of single objects each fetched a page. I counted requests with a directory store made to
report S3's cost of a request (8 million files, 276 MB of catalog, 80,000 changed, 16 walkers, one run each):

| | Refresh | Dropping nameless objects |
|---|---|---|
| Tasks of 128 changed rows | 1,289 GETs | 2,059 GETs |
| "Cut the refresh's joins by the catalog, and read it once" | 668 GETs, 271 MB | 291 GETs |

The changes: joins are cut by the catalog's bytes, and pass records and rows on in the tasks that ask the source. A
directory that has a row counts as listed, so the join of names needs no second table. The join of objects notes the type of
whatever took a name. An object that got a new name says so, and is not examined for dropping.

Under churn, each round of following also read the catalog for every late object again. At that request rate a round
would leave more late records to the next than it had itself. An object that is found is now marked, and read once.

Settling climbs from each choice of place to the root. It took the late objects in the order of their ids, so those climbs were
scattered, and one task made them for all directories. On separate machines with 24 million files that took 24 s. Now the objects
are sorted by place, and parallel tasks do the directories' lookups first. With 6 million files, 20 ms added to each GET and 5,000
changes a second, settling went from 3,106 GETs and 4.1 s to 1,808 and 3.0 s (one run each). [catch-up-requests.md](catch-up-requests.md) goes on from there.

## Nights

8 million tiny files, 8 metadata servers, 16 walkers, a directory store in memory:

| Night | CPU s of Sheaf | Source operations | Seconds, at that load |
|---|---|---|---|
| No change | 0.5 | 0 | 0.08, and nothing stored but the manifest |
| The directory of 266,000 files renamed | 0.6 | 8 | 0.16 |
| 80,000 changed, 800,000 records; a young repository | 7.0 to 8.2 | 250,000 | 1.1 at load 26, 2.3 at 72 |
| The same, after a dozen runs | 10.4 to 12.2 | 250,000 | 4.7 to 5.5 at load 80 |
| The same changes among 800,000 files | 5.7 to 6.5 | 248,000 | 2.7 to 3.7 at load 95 |
| chgrp of a million files | 17.3 | 1,022,037, no contents | 6.9 at load 85 |

## Files that changed lately

A source calls a file unsettled for 30 s after a write, and each such file was visited again by the next run. When
runs follow closely that adds up: after a night of 100,000 changes, a run with no change made 85,302 source operations.
But the log shows opens and closes, and the catch-up counts them, so a file that only the log led to needs no such
guess. With that the same run made 1,102.

## What the tests found

The plain seeds passed as soon as the audit did. Everything else came from the seeds with hazards, or from simfs's judge:

| Found by | Fault | Fix |
|---|---|---|
| 165 of 200 seeds | A merge dropped this run's deletions before the audit had seen them | the audit is told of a rewritten table |
| hazards, about 1 seed in 1,000 | A name was listed twice, and a rescan then dropped its directory: the loser's backlink stayed | backlinks into unlisted directories are erased |
| the same | A directory moved and was listed under two exclude states; the stub won, and the backlink stayed | a row beats a stub at equal stamps |
| hazards; the judge | `--rescan` and `--full` started from the logs' ends, and lost count of open writers | every run goes on from the last cut if it can |
| hazards, 1 seed in 25,000 | A moved directory's only row lay in a detached one, so the exclude rules were not applied again below it | any of an ancestor's places may lead to the root |
| 2 of 12,000 seeds that all had rules on paths | Settling pieced together a path that never existed, and a rule matched it | see below |
| the judge | A directory that died before it was read again kept stale attributes, unlisted | it is marked old and listed; the oracle now checks directories' times |
| the oracle, once it counted links: 36 of 1,000 seeds | A link that was renamed late was absent if its file had another name | see below |
| hazards, 1 seed in 4,000 | A directory moved while its lookups failed. When they succeeded the records were gone, and what its old path excluded stayed out | a lookup that changes a directory's name, or fails, has the rules applied again, and so has a walk that names a known one |
| hazards, 1 seed in 15,000 | After a gap, what had left an unreadable directory had two names, and the audit refused every run | one name is kept, and the other carried over |
| hazards, 1 seed in 100,000 | The rules were applied on the shortest way up from a late mover, which had never existed, and kept a stub that the settled path did not exclude | no path is guessed any more: see below |
| the oracle, once it asked that a file's names had existed together: 581 of 5,000 seeds | A link that moved twice got two names | see below |
| hazards, once writes changed sizes | A large file shrank and moved into a new directory, whose walk looks up no small file. Its chunks stayed | the audit sees every changed object's rows, and has such chunks dropped. That costs a second audit, where a lookup of each small file would cost every run |
| hazards, once there were cache tags: 12 of 3,000 seeds | A directory was listed again if its tag's row disagreed with the live tag. That missed a tag that was rewritten, or removed before it had a row, so the directory stayed excluded until a rescan. | a changed tag marks its directory for step 5, as a move does. A tag that comes late, or is not the version that the catalog has (1 seed in 60,000), does not count, and one that cannot be read is carried over |
| hazards, once listings had no ids: 1 seed in 20,000 | A rescan could not tell who held a name, and kept the old row. Its holder had turned up elsewhere, and the audit refused the run | the name is doubted, as after any failed lookup |
| the same, with a quarter of all calls failing | A rescan that goes down the tree keeps all that lies below a directory which it cannot list. Skipped files there lost their notes, and what had moved out from further down had two names. The audit refused both. Worse, a directory that left from there later passed for current | a rescan starts with the last snapshot's notes, and where there is a log it sweeps by id what it could not reach. Only excusing the second name, tried first, left 1 seed in 60,000 |

**Excludes.** The rules were first applied along one guessed path for each directory, and the guess was improved twice. A directed test then lost a
file with two renames. Three ways to be exact were weighed:

| Way | Verdict |
|---|---|
| Apply the rules again after settling | The settled path may never have existed either. |
| Apply no rule on paths below a late mover | Renaming one job's directory would back up all of its excluded scratch files. |
| **Keep the rules' states for every path that the directory may have had, and exclude only if all agree** | The true path is among them, whatever the order of the records. |

Nearly every directory has one state, since a row at a place where it did not arrive late was true at the instant. The set replaced the search for a likely
path, the pins, and the notion of a steady path; settling no longer knows of the rules. Reading that code again showed two more holes, each now a test. A dead
directory has no type, and was judged as a file. And when the 8 rounds ran out, the snapshot was still called `complete`: nine nested moves did that in a quiet run.
That is now an error, and there are 32 rounds, since cache tags that kept changing used up 8 in 1 seed of 100,000.

**Links.** Without an order of the records, `b` to `a` and then `a` to `x` looks like `a` to `x` and then `b` to `a`: one link, or two. A file first claimed as many places as
it has links, and got a name too many if some links lay outside. The records alone cannot decide it, so the source is asked: a name was held at the
instant if it is held now, plus its departures, less its arrivals. That holds only if no record about the file is still unread, so the logs are
read once more, in a stage that exists only if a name was looked up. fanotify merges equal events, so its records cannot be counted. But it is one log, and there
the first record of a name tells. What is left is a record between the two cuts, or a file that moves during the look. It keeps every possible name,
since a lost link is worse than an extra one, and is listed. Its count of links is read anew: the record's gave two names to files that had lost a link and then died (8 of 4,000 seeds).

**What exactness cost.** Nothing that could be measured. 2 million tiny files, the builds in turn, on the shared machine at a load near 50. Medians, in seconds:

| | Runs of each | Before | After |
|---|---|---|---|
| A night of 50,000 changed files | 10 | 0.91 | 0.88 |
| A full run under 5,000 changes a second | 3 | 6.5 | 6.2 |
| The same, with two rules on paths | 3 | 22.4 (7.1 to 23.5) | 13.8 (11.8 to 15.9) |

With evenly spread churn, leaving out the second cut failed none of 15,000 seeds: the real cuts read all logs at once,
so little falls between their reads. Two thirds of the seeds now make bursts of changes there.

Leaving out the unpinning of moved directories also failed none of 12,000 at first. My settling had a guard
that skipped any directory that still had a name. With it, the rule seems to be unnecessary: the last place of a
directory that stayed inside is always among its choices. The rule stays, as the model has it and failed lookups
need it, and the guard went, since with the rule it never acts.

One seed never ended: at several changes for each call, its tree grew faster than it was walked. A night of the
test now has at most 5,000 changes.

## What is left

Directories that are renamed during the walk have [an entry of their own](rounds.md).

The catch-up's work grows with its own duration, since changes that come meanwhile are late. With the CPU starved (load 110), it
took 21 s after a walk of 87 s; at load 50 it took 5 s after 31 s.

## How often each rule is needed

From the seeded test of release 0.2.0.

| Rules | Seeds | Fail |
|---|---|---|
| All | 100,000 | 0 |
| All, with hazards | 100,000 | 0 |
| Without the second cut | 10,000 | 41 |
| Without looking up the catalog's names | 10,000 | 1,229 |
| Without the carry-over | 10,000 | 9 |
| Without following departures | 10,000 | 1,321 |
| Without keeping dead parents | 10,000 | 89 |
| Without doubting the rows of moved directories | 10,000 | 114 |
