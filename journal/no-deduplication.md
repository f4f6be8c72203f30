# Why files are not deduplicated

**The problem.** A project that is copied, or moved by copying, is stored again. restic stores such a copy in 15 KiB. We built a trial of 98 lines to see what sharing would gain, and what it would break.

## What there is to gain

Percent of all bytes saved before compression, measured on two real trees. The last column is the trial's way: a file is matched by its size and its first chunk.

| Content | Files over | Whole files | Fixed 4 MiB | Cut by content, 1 MiB | 8 KiB | The trial |
|---|---|---|---|---|---|---|
| Four conda environments, 1.8 GiB | 0 | 37.6 | 44.4 | 44.5 | 49.1 | 38.5 |
| | 4 MiB | 13.8 | 20.6 | 20.3 | 22.4 | 14.7 |
| `/usr`, 10.6 GiB | 0 | 2.1 | 2.3 | 3.6 | 10.4 | 2.3 |
| | 4 MiB | 0.2 | 0.4 | 1.7 | 6.2 | 0.4 |

Environments repeat mostly in small files, for which an index costs as much as the catalog. The abstract of Meister and others (SC 2012) reports 20 to 30% at four computing centres, but below the file level; whole files saved little. An index of 8 KiB chunks would have 12 trillion rows for 100 PB. We found no study of how often sites copy projects.

## The trial

The snapshot carried a table of hints for files over 4 MiB. A new large file read its first chunk, looked it up, and borrowed the matching file's chunks.

| Stored | 0.6.0 | The trial | restic 0.18.1 |
|---|---|---|---|
| 216 MiB, copied and moved | 216 MiB | 8 MiB | 15 KiB |
| The environments, one more each night | 656 MiB | 564 MiB | 346 MiB |

Without duplicates no cost showed on one machine. At the target, 1.2 million lookups a night would read more than the whole night does now, unless they fetched single blocks.

The guess was that sharing only changes stored bytes. It was wrong four times:

| What broke | Mend |
|---|---|
| `erase --everywhere` erased another file of the owner that only began alike, and exited with 0. | Mark borrowed chunks |
| After an erasure in a copy, pulls left out that other file. | The same |
| A file that was read tonight did not restore, since the borrowed chunk had rotted unnoticed. | Read each chunk back before borrowing it, and never from tape |
| Known damage was carried into the next night, since its heirs are found by id and path. | Not mended |

The hints would also keep an erased file's digest, and whoever sees a night's added bytes could test for a file that they can guess.

## The choice

It is not built. It cannot shorten a night, since each copy is still read, and then read back. It misses copies within one night, and most of a move that a deadline cuts: 152 of 192 MiB were stored again. `--full` undoes it. A sound version needs about 600 lines, and a format feature.

Reconsider if a site shows that a tenth of its nightly bytes are copies. The test would run each seed of `test_drawn_erasures.py` with and without sharing, and require that nothing but the stored bytes differs.
