# Our own table format, with 16 KiB blocks and range partitions

**The problem.** A full backup writes three rows a file, for 1.2 billion files, and may spend about 3 µs a file on all
their sorting, merging, compressing and encrypting. A night seeks millions of keys in 2.4 billion rows, and one path must
be found cold in an object store. The plan was to try RocksDB's table files first.

**Method.** `bench/rows.cpp` takes the 4.39 million entries of a real snapshot of simfs (`tiny` sizes), writes them in
batches of 80,000 as walkers do, merges them, and reads them. The store is in memory and counts requests. Times are the
process's CPU time for each entry, as the median of three runs, on a shared 32-core EPYC at a load of about 60; runs
differed by up to a third. The rivals are in the commit "Measure RocksDB's table files, hash partitions and other
hashes" (664c2e8). The requests are those of that commit, before [pages](merges-and-requests.md).

## RocksDB's table files

| | Sort and write | Merge | Scan | Bytes |
|---|---|---|---|---|
| RocksDB 7.8.3 `SstFileWriter` and `SstFileReader`, zstd 1, 16 KiB, not encrypted, no stamps | 2.02 µs | 1.18 µs | 0.39 µs | 32.3 |
| **Ours,** encrypted, with stamps | 0.99 µs | 0.62 µs | 0.25 µs | 29.7 |

With the two merges that a large run takes, RocksDB needs 4.4 µs and we need 2.2. The size hardly differs. Speed was the
lesser reason: authenticated encryption and ranged reads on fibers would both have had to go under RocksDB's file
interface, and its reader decides for itself what to fetch. Our blocks, writer and reader are about 1,400 lines.

## Block size

| Plain bytes | Stored for each entry | Cold lookup: CPU | Cold lookup: read | Seek, 1 key in 1,000 |
|---|---|---|---|---|
| 4 KiB | 36.0 | 97 µs | 213 KB | 18 µs |
| **16 KiB** | 29.7 | 87 µs | 76 KB | 24 µs |
| 64 KiB | 27.3 | 211 µs | 51 KB | 58 µs |
| 256 KiB | 26.2 | 634 µs | 125 KB | 87 µs |

A lookup is a name and its record. Writing and merging cost about the same from 16 KiB up. We guessed that small blocks
would make a cold lookup read less. They make it read more, because the index is fetched whole, in one request, and
grows as blocks shrink. 16 KiB is 9% larger than 64 KiB, and makes a night's sparse seeks 2.4 times cheaper.

The index has two levels only so that a lookup *parses* little: its leaves stay sealed until they are needed.

## Hash or range partitions

Hash partitions need no sampling to be even. For the comparison each key got a first byte with one of 96 partitions, by a
hash of its id.

| | Sort and write | Merge | Bytes | A cold listing of 1,000 names with their records |
|---|---|---|---|---|
| Hash | 1.42 µs | 1.01 µs | 42.6 | 248 requests, 14.6 ms |
| **Range** | 0.99 µs | 0.62 µs | 29.7 | 17 requests, 1.8 ms |

Files that were made together have close ids, and share their owner, layout and pack. Hashing scatters them, which costs
43% in size. It would also leave a directory of 40 million names in one partition. So ranges are cut where they are
needed, from the segments' indexes, and no partition is fixed anywhere.

## The cost of a row

`build/bin/rows_bench REPOSITORY` on the 4.4 million entries of a simfs tree (`--files 4000000 --sizes tiny`), on one
core of an AMD EPYC virtual machine; medians of three runs:

| For each entry, which has three rows | |
|---|---|
| Stored | 51 bytes, or 33 without the digests of files under 2 KiB |
| Sorting, compressing and encrypting | 1.3 µs |
| One merge | 0.9 µs |
| A scan | 0.3 µs |

A cold lookup in one segment takes two requests: the index, and a page of 512 KiB on S3 or 32 KiB in a directory. A night [fetches less](../docs/engine.md#reading-a-table).
