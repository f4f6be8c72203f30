# Predicting the stored size

**The problem.** A site must buy its store before the first backup. The dry run gave only the plain bytes, and three sources of one trial site stored 4%, 16% and 52% of those.

| Option | Why not, or why |
|---|---|
| Read one file in a thousand | The bytes lie in a few large files, which such a sample misses or is swamped by |
| A share of the bytes, such as 0.1% | 3 TB of a 3 PB site, and too little of a small one. It needs an option. |
| A weighted reservoir of places, read after the walk | Small files shrink together with their neighbours, which are forgotten by then |
| **Windows in the stream of all bytes, ever further apart** | It needs no total, keeps neighbours together, and reads 128 MiB for each doubling: about 3 GiB of 3 PB |

Only the last was built. The files' bytes form one stream, in the order of the walk. A window has 512 KiB, and the distance between windows doubles after every 256. Each is compressed, and counts for its distance.
The catalog is sampled in the same way, 8,192 entries at a time, through the real encoders of rows and blocks.

| Tree | Plain, MB | Read | Predicted | Stored |
|---|---|---|---|---|
| `/usr/include` | 296 | 216 | 50.9 | 47.7 |
| `/usr/share` | 1,118 | 425 | 367 | 358 |
| `/usr/lib` | 6,364 | 730 | 2,168 | 2,194 |
| 300,000 `tiny` files | 38 | 38 | 44.6 | 45.7 |
| 100,000 `small` files | 1,633 | 489 | 870 | 872 |
| 1,000 `real` files | 985 | 408 | 519 | 519 |

Each is one run. No tree above 7 GB was compared.

**A wrong guess.** The first version said 33.9 MB for the tiny files. It had forgotten that each segment of the catalog has a twin. The other five trees hid that, since their catalogs are small.

**What it cannot see.** Each name of a linked file counts for its share of the bytes, so that no list of such files is kept. A file whose other links lie outside the tree is therefore counted too low.
