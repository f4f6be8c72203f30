# One table says where packs lie

**The problem.** Prune gave each surviving pack an object of its own under `moved/`, and so did `copy`. With a fifth of 300,000 files deleted at random, 33 bundles became 190 objects.
Each later night made 5 GETs and a listing for each of them, each prune a GET, and each check 5 GETs and a listing. One bundle that had gone made the next night read all of its catalog,
which happened on 96% of the nights of a played year. And since every bundle was held to 15% by itself, prune rewrote 1.8 times what the nights stored.

## The table is a union of facts

A row says "this object holds a copy of this pack". Every copy holds all that any snapshot needs, so a row is right for as long as its object exists, and no two rows conflict.

| Option | Why not, or why |
|---|---|
| One root, swapped in the ledger | Readers have no ledger, and a prune's run lies outside the repository |
| One root, written by a conditional put | Not every store has one |
| A new root for each run whose packs have moved | A night and a restore would still ask for 200 tables after 200 nights |
| Roots that share segments | One prune deletes a segment that another's unwritten root is about to name |
| **Layers, each with segments of its own** | Prune, copy and a repair only add. A layer goes once a newer one has its rows, so two prunes that merge the same layers leave two right ones. |

Prune takes each finished run's table into a layer, and merges a layer unless it has twice the rows of all smaller ones.

## A joined bundle says what it holds

The hard case is a bundle without rows. Its writer may be dead, or paused just before it deletes the old copies, or the listing may have missed its layer.

| Option | Why not, or why |
|---|---|
| Delete it after a grace time | A clock would decide what is true |
| Fence its writer, as for a backup's run | Two prunes would stop each other. And "it has no root" proves nothing once roots are merged away. |
| **End each such bundle in an index** | Prune reads it, and treats the packs as any other copies. The old proof holds unchanged: a copy goes only for a later one that was read. A killed prune's work is taken up, and a lost layer is written anew. |

The simulator has the first of those as a planted bug, and catches it in 7 of 400 seeds. Only a layer's segments need the fence, and losing that race costs no contents.

A pull numbers its copies by the clock, and prune adds one. So what an aborted pull has left, and whatever a paused prune makes of it, is never later than what a published snapshot reads.

## A night follows the farewells

A night checks that the objects which its last snapshot needed are there. It could not tell a pruned one from a lost one but by looking for every pack.
Counting the uses of each bundle in the audit would do it, at a lookup for each file that dies. Instead prune writes a row for each object that it removes, with its successors, before it removes a bundle that is in use.
The night swaps those in. Farewells last 31 days; without one, the old scan still gives the right answer.

One listing then runs over the folders of all runs, and skips to what is sought next. All joined bundles of a source share a folder.

## Long tasks

A bundle is one upload, so it is one task, where the engine wants tasks of a second. Closing it after some seconds would leave more objects on a slow store than there were before.
So a task may say that it has made progress, which counts as a finished task does.

## A lost bundle

A restore looked for each file of a lost bundle anew, with listings: 45,000 requests for 85. The finder now searches once for each lost object, and the answer stands for 10 s.
The wait for a lagging listing asks at doubling intervals, 7 times for 60. The first version marked nothing as searched, since its second look skipped the run's table: a test that counts requests showed 5,097 for 98.
