# A vault is a copy with an alarm and a clock of its own

**The problem.** [Every copy](a-copy-distrusts-its-origin.md) already kept its past from its origin. But a trial night in which every file was scrambled and renamed was `complete`, and was copied without a word.
The origin could still place holds in the copy, fill its disk, and use up a month of its policy with one flood after a silent month. Both sides shared one set of S3 keys.

Being a vault is a setting of the repository, and not of the command. So `forget` and `backup` know it too, and a script that drops `--vault` loses nothing.

## What the alarm measures

| Option | Why not, or why |
|---|---|
| A fall in compression | Floats already store at 0.91 |
| The counts in the snapshot's entry | The origin writes them |
| The packs' used bytes, which a pull has anyway | They are the union of all new snapshots, so one replayed night hides the junk. They count no files. |
| Digests | The origin can copy the old ones, and tiny files have none |
| **Where each file's contents lie, in the vault's own catalogs** | Those places cannot be given other bytes, so what is still referred to is still there |

It is one more scan, of the head and the new snapshots together, beside the seal. With 5 million files a night's pull took 1.75 s for 1.62 s, which is within the runs' spread.
Each new snapshot is compared with the head, and not with the one before it, or twenty steps of 5% would pass. Only the chunks of a record's own attempt count.

Two first guesses were wrong.

- **Holding only the head.** A pull that brings a good night and then a scrambled one counts as one night, so the good one expired. The last snapshot before the drop is now held too.
- **That an unchanged file keeps its place.** The benchmark's first run raised the alarm with 35% of the files, where it had rewritten 1.6%. A file under 2 KiB has no digest, so it is stored anew whenever it is read again, as a young one is.
  Trusting an equal size and mtime would let ransomware through that keeps both. Reading all of them would read the whole vault after a `chmod -R`. So each task reads 32 such pairs at random, and counts all as dropped if one differs.

**The same bytes in a new inode** raised the alarm in 0.6.0, since the count went by ids. Rebalancing half the files stored 1,540 bytes, and counted as 50% gone.

| Option | Why not, or why |
|---|---|
| Count the places that any file still refers to | It needs a table sorted by place, and so a stage. One decoy file could also refer to everything. |
| Believe the new file's digest | The origin can copy it |
| Look up a sample of the files that are gone | A night that deletes some and rebalances others would need an estimate |
| **Look up each name that a file has left, and count what is there as its version** | The same test of places and the same samples then judge it |

That is a lookup or two for each file that is gone, in each new snapshot, and none for one that is changed in place. It tries the same directory, and then the one with that directory's path. It was not measured at scale.
Small files are stored anew under a new id. Equal digests now choose which of them are sampled, where both have one, so a copy with a new mtime passes too.

The hold is placed before the next snapshot is published. Every later pull exits with 3 as well, since the one that raised it may have been killed before it could tell.

## Refusing

`--max-new` is checked once the catalogs are known, and before any contents are stored. The run then ends with no snapshot. To fail would leave it open, and prune frees nothing while a copy is open.

One run for each source would keep a refusal from stopping the others. But each run reads all of the vault's catalogs, so 600 sources would cost 600 such scans. They go together, and one by one only after a failure.
The failed run is given up first: it knows only the packs that were in use when it began, so it may not go on after another has published.

A vault writes nothing to its origin, not even a hold. Its `metrics` and `verify` also used to connect to the source's location, which the origin chooses.

## Beside erasures

An erasure in the vault alone is undone by a night that was still to be pulled, wherever the files lay in packs of their own. The receipts hold a keyed digest of the path, and both sides have one key.
So such a night is refused until the origin has a receipt with that digest. To refuse every later night too would stop a vault for good whose origin has nothing left to erase.

## Checks

`Vault.WhatHasArrivedStaysUnchangedAndLeavesOnlyByItsOwnClock` plays ten nights with pauses of up to two weeks. The origin reseals, replays, floods, forges and deletes, while pulls are killed and both sides prune.
A model says which snapshots must stay and which must be held. 2,000 seeds passed. Real short nights come from `simulate nights`, where some of the pulls are a vault's.

| Fault, planted in a trial build | First seed that caught it, of the 40 that always run |
|---|---|
| A pack is fetched again | 2 |
| A known id is taken again | 17 |
| The origin's dates are believed | 1 |
| A flood counts as the days since the last pull | 7 |
| Arrivals are not kept for a week | 7 |
| Holds are taken over | 0 |
| The hold is placed after publishing | 8 |
| The manifest's own name of its source is believed | 15 |

## Speed

[The figures](figures-of-0.5.0.md#copies-and-locks) are 2.4 to 15 times restic's. rclone is faster, most of all on a small night. The likely causes are the two passwords that a pull unlocks, its jobs' start, and its scans; that was not profiled.
A pull reads every catalog of the vault, as prune does, and would gain from the same [stored marks](pack-table.md#not-built-a-prune-that-reads-what-changed).

## Two faults where it met `~lost`

A reading of the code found both, and each has a test.

- **No alarm.** The count of drops used the same scan as prune, which had just learnt of `~lost`. So a tree that was wiped on an unproved night still seemed to be there. The alarm now reads the catalog alone.
  That scan also merged both tables into one view, in which a forged lost row could have hidden a live one from prune. Each table now has its own view. No test forges such a row.
- **An erasure undone.** The first rule refused only snapshots from before the erasure, and only if the newest had held the files. A new extract of an old snapshot passed it, and so did a later night that carried them on in `~lost`.
  The rule now has no conditions: the source is refused until the origin has the same receipt. The price is that an erasure in a copy alone stops that source's pulls. An origin that has nothing left to erase takes `--even-if-absent`.
