# Walking or scanning a snapshot

**The problem.** Attributes are kept by id, and names by directory. A walk in name order opens two cursors for each directory
of ten files, each over all of a table's layers. In a large directory, each page of names touches records all over its range
of ids.

Figures are for 20 million `tiny` files after one night of churn, on a shared 32-core machine at a load of 30 to 100.

| Question | Way | CPU |
|---|---|---|
| `ls -lR`, first version | One thread walks | 96 s for about two thirds of the output |
| `find --name`, few matches | All cores scan the objects by id; paths come from backlinks | 10 s |
| `du`, first version | The same, with a lookup for each directory's path | 97 s |
| `du` | The paths of a batch are looked up together, level by level | 57 s |

So `find` and `du` scan, unless the subtree is small enough to walk. Their output is then in no order. `du` still spends
most of its time on paths, and is the slowest of the scans.

`ls` must keep its order, so threads walk stretches of the tree, and a sequencer prints them in turn. Two wrong guesses:

- **One limit on the text that waits.** Idle threads took stretches from far ahead, whose text filled the buffer and could not
  be printed. After that only one thread worked: 93 s of CPU in 60 s. The limit is now on what lies before a stretch.
- **Small caches for many threads.** With 16 MiB each, a subtree of 1.2 million entries took 29.5 s of CPU; with 96 MiB,
  11.6 s. A walk stands at one block of each layer for each metadata server at once.

It still costs 7 µs an entry, against 0.5 µs for a scan, and much of that is positioning a cursor in every layer.

**`diff`** reads no segment that both snapshots share, except to look up the ids found in the others. A renamed directory is
one line. A file saved by renaming a new one over it is shown as modified, since that is what its user did.

**`ls --by-id`** first printed with fmt, whose padded and octal fields were a fifth of its time. `std::to_chars` took it from
17.7 s of CPU to 14.5 s.
