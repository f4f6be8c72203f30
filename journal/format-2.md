# Format 2: tagged records, features, twins and pack tables

**The problem.** In format 1 a struct's field order was the format. No field could go, a note was an error by the order of its enum,
and a record from a newer release read as damage, whose advice is to forget the snapshot. The loss of `config`, of the only key, or of
one shared segment took every snapshot. And `check` and `prune` read the header of each pack, of which 3 PB has 238 million.

## Records

| Option | Why not, or why |
|---|---|
| Protocol Buffers | A code generator and a second set of types for a dozen records, with a conversion at every use |
| Keep positions, and only append | Cannot tell a field that may be skipped from one that may not |
| **Tags, in a table of member pointers** | 130 lines. `encode()` and `decode()` stay as they were, so no caller changed. |

An old record starts with its number of fields, which is never zero, so a zero byte marks the new form. Release 0.2.0 then sees an empty
struct with bytes left over, and stops: that is what keeps a paused old prune from deleting. The rows for each file stay packed by hand,
since tags would about double them. A run's own records keep positions, under one revision number.

The upgrade has one moment, the replacing of `config`. It needed no fence in the ledger: a run's record has gained fields, so an old
command that slips in cannot read the list of runs. Twins of keys are written after that moment, because 0.2.0 would remove a key and leave
its twin, and the old password would come back.

## Twins

Parity was not built: a group breaks whenever a merge or a prune drops a member, and metadata is about a ten-thousandth of the bytes.
A wrapper around the store could not do the job either, since only the reader knows that bytes are damaged. So each reader falls back by
itself, and that of segments does so block by block.

Writing the twin second and deleting it first makes a lone twin always a loss, so `check` needs no lock to report one. `config` is the
exception, since it is replaced: its twin goes first, and is never the older.

The lead copies a snapshot's new segments just before its manifest. That is no stage, so a small night pays no commit for it. It does pass
33 bytes for each changed entry through one machine: 40 GB for a first run of 1.2 billion files, by arithmetic. If that shows in a profile,
make it a stage.

## Where the pack table lives

| Option | Why not, or why |
|---|---|
| An index beside each bundle | A reader would have to list every bundle |
| One table in the manifest, carried from night to night | Rows of dead packs could never be dropped on proof, and every reader of contents would need a snapshot; `mount` and `versions` span many |
| One root for each run, at a fixed key | A lead that has been replaced could overwrite it with fewer rows |
| **Roots with keys of their own, in a folder for each run** | A row is never wrong, so any root that has it will do. The folder lives as long as one of the run's packs is used. |

Prune splits a sparse bundle into thinned packs under `moved/`, which readers already knew. So the table is never rewritten, and two prunes
need no lock. The price: compacted packs are objects of 16 MiB at most again, and their headers are read again.
`Bundles.APlainCheckAndPrunesPlanReadNoPack` holds that no others are.

## Digests of whole files

Format 1 had digests only for chunks, so `chmod -R` on 30 MiB of files up to 4 MiB stored all 30 again: the ctime is part of the version.
Files of 2 KiB or more now carry 16 bytes of BLAKE3, and one whose digest equals that of its last version, by id or by path, keeps its
stored contents. The same test stores under 1 MiB. Smaller files hold about a fiftieth of the bytes of the `small` sizes, and would pay the most for
17 bytes that do not compress.
