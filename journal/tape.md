# Cold repositories

**The problem.** The largest sites keep backups on tape. With 0.4.0's packs archived behind a proxy, a night failed as soon as a saved large file grew, on a read of one byte
that only proved a pack to be there. Prune read bundles to compact them. A restore filled files in their own order, and stopped at the first archived bundle.

## What goes to tape

A model tiled 0.4.0's measured layout to 3 PB, 600 projects and a year of nights of 1%. One project stores 2.6 TB. The ranges run from clustered changes to scattered ones.

| Layout | Bundles to recall | TB |
|---|---|---|
| All contents | 111,000 to 2,500,000 | 27 to 640 |
| Only the chunks of files over 4 MiB | 50,000 to 173,000 | 12 to 42 |
| **The same, with bundles for each walker** | 14,000 to 56,000 | 7 to 28 |

Chunks get packs of their own in every repository, marked in the pack's number. So a cold copy of a warm origin can sort whole packs, and no reference changes.
The key's prefix alone then says how an object is treated, and turning the setting off changes nothing for what is stored.

**A bundle for each walker could have stalled the job.** On S3 a bundle keeps what is too little for a part, and with it one or two whole packs of a walker's shared memory.
Eight walkers would hold about all of the uploader's 192 MiB until the next checkpoint. A larger budget does not help, since a walker also stops at 40 MiB of its own.
So such a bundle copies its rest, which is about a quarter of the bytes.

**Checkpoints.** The plan was a default interval of 60 s. But each joining machine has its own options, and a job that stores 1 GB/s would risk 60 GB for nothing.
So a checkpoint waits only while the open cold bundles average under 384 MiB.

**Telling a released file.** Lustre's metadata server reports one block for it, and a read, a fault or a seek for data starts the restore; an open or a stat does not. But "far fewer blocks than the size"
is undecidable for a bundle of 1 KiB, and a compressing filesystem can shrink an unencrypted bundle of zeros severalfold. So a cold bundle is padded with random bytes to 256 KiB, and the line is at a 32nd.

## How a restore waits

| Question | Option | Why not, or why |
|---|---|---|
| What waits? | Ranges of files, in a stage of their own before `publish` | Later stages read contents too: a further name that takes the contents, a link that must be a copy |
| | **Any task, in rounds that continue its own stage** | Tasks bear repeating anyway. The stage's inputs stay, so nothing else knows of tape. A fill waits by the chunk. |
| Who asks? | The lead | The site's command would be stored in the run, and run by whichever machine leads. A mistyped one could not be mended, and a resumed run would recall without the option. |
| | **The command that has `--recall`** | The window is a function of the committed stage, so both sides compute it, and nothing new is stored. The price is an empty stage in each round. |
| A file that is there already? | Recall it to compare | Repeating a finished restore would recall everything, and a dry run could not tell what it needs |
| | **Its digests** | Only a chunk that differs needs tape, to tell a torn file from another's |
| Resumed without `--recall`? | Refuse | One lost tape would cost all large files, since none has its name before all are filled |
| | **End with what has come** | It is what a restore without the option does anyway |

Only the chosen ones were built. Awaited bundles sort by the stage that met them, so one that is awaited later cannot push a requested one out of the window.
The lead pauses 10 ms for each look that found nothing: 100,000 bundles that trickle in over two days then cost at most 100 requests a second.

On S3, arrival is a read of one byte that succeeds, since servers differ in `x-amz-restore`. By AWS's reference a recall is answered with 200, 202, or 409 `RestoreAlreadyInProgress`,
and with 503 when the expedited tier is full. Intelligent-Tiering takes no `Days`, so a 400 is tried once more without; that it answers 400 is a guess.

## What the simulator found

Its `tape` workload has late, shuffled and expiring recalls beside the other faults. In one seed of about 4,000 the window was exceeded. A stage that merges a table has taken the inputs out of it,
so the command saw only some of the awaited bundles, and asked for a later one. It now skips such stages. 6,000 further seeds showed nothing about tape.
With its many large files and other draws, the workload also met a stale file after a night with a server down, which had nothing to do with tape.

## Measured

8 GiB of random bytes in 32 files, on 32 cores with default settings, with the bundles online. Warm and cold took turns at going first
(`SHEAF_TOOLS="sheaf cold" ./dev bench large_disk large_far large_minio`). Each cell has three runs.

| | Warm, GB/s | Cold | Warm, CPU s a GB | Cold |
|---|---|---|---|---|
| Backup to MinIO in memory | 2.10, 2.87, 2.87 | 3.09, 2.89, 2.88 | 3.49, 3.26, 3.21 | 2.90, 3.14, 3.23 |
| Its restore | 2.99, 3.85, 3.43 | 3.81, 3.55, 3.36 | 5.42, 3.32, 3.40 | 3.15, 3.39, 3.46 |
| Backup to S3 at 90 MB/s a connection and 20 ms | 1.40, 1.39, 1.43 | 1.41, 1.38, 1.34 | 2.30, 2.57, 2.52 | 2.53, 2.36, 2.61 |
| Backup to the same disk | 1.37, 1.89, 0.47 | 2.17, 0.28, 1.55 | 1.35, 1.30, 1.41 | 1.24, 2.42, 1.33 |
| Its restore | 0.42, 0.36, 1.34 | 0.42, 0.75, 0.50 | 1.15, 1.89, 1.15 | 1.25, 1.15, 1.30 |

No cost shows above the noise. The virtual disk slows after bursts, and stood still for 15 s in the worst run, so its rates say little. The cold backups made 33, 48 and 32 bundles.

`bench/year.py --cold --sizes real --files 1000` played 365 nights, with forget and prune each night and a check each week, half of them killed, and released each bundle as soon as it was stored.
No offline bundle was read. 8.8% of the stored bytes were warm, catalogs and twins included. The restore recalled the 5 of 21 bundles that it had listed, each once, and was judged.
So few files have few large ones, and hardly any of those changed: the run says nothing of how much a year pins or recalls.
With 5,000 files and 16 nights, 10.9% were warm. The share hangs on the few largest files: these two trees have at most 0.6 MB a file, and one of 300,000 has 2.4. The model's tree had 4% of its bytes in small files.

**What stays warm** is the files of up to 4 MiB, and next to nothing else. By the law of `real` sizes those have about 54 KB for each file of a tree, however large it is. The mean of 2.5 MB comes from files of gigabytes, which a tree of 5,000 seldom has. So the 10.9% were that sample's, and nothing was changed.
A tree of 20,000 has about the law's mean. It played the same year, with 224 kills of upkeep, and with each cold bundle thrown away as it was stored, so there was no restore. None of them was read.

| Night | Cold, MiB | Warm contents | Catalogs and twins | Warm share |
|---|---|---|---|---|
| 1 | 21,982 | 542 | 2 | 2.4% |
| 105 | 22,356 | 959 | 12 | 4.2% |
| 210 | 22,725 | 1,315 | 18 | 5.6% |
| 365 | 23,177 | 1,765 | 29 | 7.2% |

The share grows since the churn hardly changes the large files, and each monthly snapshot keeps its own small ones. By the policy, that ends with the twelfth.

The model's figure is that the newest snapshot pins 1.7 to 2.7 times its bytes.
