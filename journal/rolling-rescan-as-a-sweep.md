# The rolling rescan as a sweep

**The problem.** A default night read its catalog 40 to 290 times. With 100 million files and 20 ms a request that was 800 to 1,010 GB of a 3.5 GB catalog, in 111 to 118 s: longer than the full run. The stages' counters put
all of it in the share. A directory's turn was a hash of its id, so a sixth of the directories lay on every page. Each was a task of its own, with lookups at three places of the catalog, and steals dealt neighbours apart.

**The roofline.** A sixth of the catalog, once. At the source, a status for a sixth of the objects and a listing for a sixth of the directories, spread evenly over the servers.

## Whose turn

| Option | Why not, or why |
|---|---|
| A hash of `id >> 16`, with directories in sorted runs | Tried as a probe: 15 times less reading with 4 million files, but 3 times less with 100 million. A directory's files still lie anywhere. It also needs to know where the counter lies in each kind of id. |
| One cursor through the ids | Neighbours share a server, so a night would keep a sixth of the servers busy, for six times as long. |
| A circle, with fixed points for ranges | The ranges must be cut again as ids come and go, and a range that gets a new point can wait two laps. It is safe only just after its look, and a range that has grown larger than a night never gets one. |
| **Stretches, each with the time of its last look** | Chosen. A stretch can be divided at any time, since the parts keep its time, and joined ones take the older. A run takes the oldest. The oldest look and what is late can be read off. |

Each night cuts the objects table into 1,024 even parts by its indexes. A stretch with three such cuts inside is divided, and two neighbours with none are joined. Equal times are ordered by the golden ratio, which keeps the
busiest of 16 servers within a quarter of the mean. A hash would leave about half. Division pushes others back in the queue, so a share also takes what is overdue, up to three nights' worth. The rota adds about 20 KB to a manifest.

After an upgrade any id may have had the oldest look, so the first two nights take half of the tree each.

## What a turn does

The first plan was the rescan by id, as it stands. But that stores what it finds, and an id says nothing of where its file is. If the log has missed a move into a private directory, the new bytes would be
stored under the old, public name until that directory's turn. So the sweep only finds out *whether* anything differs. A task reads a piece of a stretch, and spawns batches that hold a hash of each object's attributes, and for
a directory a sum over its names. Those need no catalog. What differs goes to the old review, by name, so every rule about what a difference means stayed where it was.

Under churn every late change differs. So the review of a file looks up nothing outside its own stretch: the checks on its directory moved to the judging, which sees only what the log does not explain.

**Wrong guess.** At first that review also reported a name that was gone. With Lustre's logs, 3 of 1,000 seeds then took a false gap. We took it that all names seem gone in a directory that has just got a new id, where a listing fails as a
whole. With a log, names now wait for their directory's turn, and 2,000 seeds pass.

## Measured

3 million files, 20,000 changes, 4 walkers, MinIO at 20 ms, on a busy machine. The share alone, of a catalog of 110 MB:

| | GETs | MB |
|---|---|---|
| Before | 29,918 | 13,172 |
| The sweep, with exact ranges of every layer | 5,272 | 73 |
| Small layers fetched whole, once by each walker | 1,426 to 1,715 | 46 to 81 |

`./dev bench night` on a quiet machine of 32 cores: 100,000 changes, 16 metadata servers, MinIO at 20 ms. Three nights in a row; the judge saw a 16th of the last snapshot.

| 100 million files | Seconds | Catalogs read | GETs | CPU s | A walker, MiB |
|---|---|---|---|---|---|
| 0.4.0, as measured earlier on a directory with S3's pages and that delay | 111 to 118 | 230 to 290 | 1.5 to 1.9 million | 1,150 or more | 759 |
| Now | 17.2, 21.9, 17.2 | 0.93 to 1.01 | 7,400 to 9,500 | 152 to 165 | 151 |

The old release was not run again, and the two stores differ.

**The goal of 1.25 times the source's floor is missed.** The floor is 7.3 s on average, and the night 2.4 to 3.0 times that. The share alone takes 9.5 s, or 1.3 times, with the servers and the store on the same cores; 13.7 s on the night
that also had to merge a scratch table, which we take to be that of the directory of 3 million entries. The other 7.6 s are the night from the log, which asks almost nothing of the source, and in which most of the time is round trips to the store. Only running the share beside those stages would
hide them, and it must come after the refresh, or each of the day's changes would look like a miss. At a site where the share takes hours, they do not count. It was later [moved there](the-sweep-beside-the-night.md), and need not come after the refresh.

## What is left

A source that cannot open ids has its directories reviewed in the order of their ids, each with its entries. Their records and paths are looked up at random, as in every rescan of such a source. That was not measured.
A sort of the records by directory, and a join, would end it for both.
