# How hard to compress

Compression was the largest part of a backup's CPU: 2.0 of 4.75 s for each GB, at zstd's level 1.

## Options

The first three rows are from throwaway patches on 12 cores.

| Option | Result |
|---|---|
| A fixed fast level, -7 | Free on simfs's contents. It stores 44% more of headers and programs, and twice as much of hexadecimal text. Rejected. |
| LZ4 | Slower than level -7 on simfs's contents, and stores 11% more. Rejected. |
| By a sample: the cheapest of raw, -7 and 1 that stores about the same | 0.82 of the CPU by itself, and 0.4% less stored. Floats stay at level 1, since it saves 8% of them. |
| By what limits the run: lighter whenever the CPU is the limit | Not built by itself. A first run is always short of CPU, so this is the fixed fast level again. |
| **Both**: the sample decides, and while the CPU is the limit, raw may store up to 15% more | Chosen. Only data that hardly shrinks is affected by the load. |

A walker counts as short of CPU while it has waited for less than a quarter of the last 0.2 s. Storing floats raw makes it wait more, so a
run settles on a mix: on the benchmark machine floats were stored 4% larger, where all raw would be 8%.

## What a sample cannot see

Eight slices of 2 to 4 KiB show nothing of a block that repeats itself every 100 KB. It looks random, and would be stored ten times too
large. So one block in 48 is compressed both ways, starting with the first, and if the sample was wrong the next 48 get the full effort.
`RepeatsThatNoSampleShowsAreFound` holds that. Copies of a machine's headers, libraries and programs are stored within 1% of what 0.2.0 stores.
