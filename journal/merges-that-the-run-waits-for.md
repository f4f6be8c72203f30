# Merges that the run waits for

**The problem.** After a first walk the source idles while the catalog is sorted. With 16 million files that took 9.3 s, where the link allows a pass in 3.7 s. With 1.2 billion it took 202 s, and rewrote the catalog two and a half times.

**How we knew.** We sampled the link of the [floor's scene](the-night-measured-for-0.7.0.md) twice a second. In the flatten nothing went up for the first 2.2 s, and later it stopped again for a second. About half of its 5,400 reads were indexes, which each walker fetched for itself,
and that link charges every read as 128 KiB. A merge of the walk's directories, 64 million files' worth, ran on one core for 3.2 s: its rows take next to no bytes, and pieces went by bytes.

**The roofline.** Two passes remain, whatever their order: the changes during the walk touch nearly every page, and the audit must read what is stored. The flatten costs nothing beyond the first, since a link carries both ways at once.
So each takes its bytes' time, and a lag of all the pieces that are on their way at one moment.

## What was built

| Change | Why |
|---|---|
| The task that cuts a merge hands each piece the offsets and sizes of its blocks (`table/block_runs.h`) | A piece makes one request for each segment. That is about 2 bytes of state for each block. |
| A piece takes 256 KiB of the median layer, not 1 MiB, and is rounded to whole segments | The lag shrinks with the piece. [That had been tried](the-end-of-a-first-walk.md#the-pieces-of-a-merge), and lost by its indexes. |
| One piece is fetched while the last is merged | The link no longer waits for the cores. |
| A piece has at most a million rows | For small tables that one core merges. No gain was measured. |
| A first pass takes all *crumbs*, which are layers under a quarter of the last pass's mean | It took just enough to leave 64 layers, and each crumb that stayed cost a request in every piece. |
| Merges beside the walk take the largest pieces | Nobody waits for them. A walker's own merge was cut in four. |
| A table of over 1.2 GB has a last pass of up to 256 layers, in pieces of up to 48 MiB | At full size the jobs leave about a hundred large layers, so "most of the work" was rewritten twice. A pass costs more than requests of 190 KiB do, which is what 64 layers had with their indexes. |
| A layer of 8 segments gets lists of its own, not only one of 32 | Lists that mix layers overlap, and the lead took them for two or three times as deep as they were. |

## Measured

On 32 idle cores, with all other changes of the release up to b06ca619, among them the [new window](a-short-queue.md). "Before" is 9683965e: one run of the same scene by the script that `./dev bench floor` was made from, with fixed seeds, and not judged.
"After" is `floor`, three times, and `floor_many` once, with new seeds, and judged. The two did not take turns.

| Seconds | 16 million, before | After | 64 million, before | After |
|---|---|---|---|---|
| Planning | 2.9 | 2.7 to 2.9 | 4.2 | 3.7 |
| Walk | 79.5 | 78.6 to 80.9 | 83.3 | 88.6 |
| Merges between its rounds | 0.4 | 0.3 to 0.4 | 3.2 | 3.6 |
| First pass | 2.1 | 2.8 | 1.6 | 1.3 |
| Flatten | 7.1 | 5.6 | 9.9 | 9.5 |
| Audit | 5.3 | 5.0 to 5.1 | 7.6 | 7.8 |
| Sums, with their merges | 3.1 | 2.1 to 2.3 | 7.5 | 4.5 |
| **The full run, in floors** | 1.47 | **1.45, 1.42, 1.41** | 1.75 | **1.76** |
| The night, in floors | 1.33 | 1.31, 1.29, 1.31 | | 1.41 |
| CPU seconds of the full run; the night | 604; 237 | 665; 297 | 1,308 | 1,430; 384 |

So both miss the goal of 1.25, and 64 million files miss the aim of 1.6.

- **The first pass got worse:** 3,400 reads for 1,640, which takes back half of the flatten's gain. It has more layers now, and we suspect that rounding to whole segments halves its pieces.
- **The merge between the rounds is as slow as it was,** with the same 171 reads. So the limit on a piece's rows was a wrong guess for it, and [the reads waited for each other](requests-of-a-large-night.md#merges).
- With 64 million files the walk is near the limit of its cores, and lost 5 s where the stages after it gained 4. CPU time rose by a tenth in all full runs, and by a quarter in the night. That was not traced.
- The night's stages still wait for the link, with 9,200 to 10,000 reads for 10,800. Its audit makes 1,300, and tidying 950.
- The last pass of 256 layers has only been tested with tiny segments.

**A wrong guess.** The first pieces took 256 KiB for each layer. With 4 walkers no first pass is due, and 40 of the 48 layers are small. Most requests then got 50 KB, and the flatten made 1,818 for 1,148. Hence the median.

## Not built

The gains are reckoned for 16 million files, of a run of 105 s.

| Option | Gain | Why not |
|---|---|---|
| The flat layer is audited by errands during the catch-up, and the rest as a night's changes | 3.3 s: both need the link, and the second audit takes 1.3 s | That layer has objects with no name or two, and cycles. A night's audit rests on a base that has none, so each of its rules would need a second form. |
| Jobs merge across walkers until the walk leaves three layers, and nothing is flattened | 1.6 s | The catch-up would read a pass in its place, and every night would pay for three large layers. |
| Jobs merge every 16 or 32 small layers, in place of the walkers | 2 s | It reads 0.6 to 1.4 catalogs more. |
| A walker merges its last small layers when its shard ends | 0.7 s | Those bytes must go up in either case, and every steal would end in a merge. |
| A walker merges in two tiers of four | 1.2 s | It writes 0.9 catalogs more. |
| The store copies the twins itself | 0.8 s, and a catalog less on the link | The twin would not be of bytes that were audited, and a store that is bound by its cores gains nothing. |

A first backup of tiny files thus still writes 5.5 catalogs: 1.4 of contents, the walk's rows, their merge by the walkers, the flatten, and the twins.
