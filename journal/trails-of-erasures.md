# What an erasure leaves for its repetition and for copies

**The problem.** [An erasure cut its own ties](bugs/erasing/an-erasure-cut-its-own-ties.md), in three ways. Only the last option was built.

| Option | Verdict |
|---|---|
| Publish the snapshots that have the path last | There may be several that each tie other files, and it does nothing for a copy. |
| Tell users to copy before they erase | It mends nothing for a vault, which pulls when it likes. |
| Put the ids into the receipt | A receipt passes through the ledger, and a home may have millions of files. |
| Store only the ids that had other names | A copy with a longer history knows names that the origin does not. |
| Store all chosen ids and contents, in one object for each task | Chosen. |

A trail has only ids for which the filesystem vouches, with that filesystem's label. An id that goes by path is a hash of a name, so it appears only as a keyed digest, as does an owner.

**When it counts.** The first idea was that every later erasure of the same path starts from it. But a file that was handed to a colleague after the erasure, and saved again, would then go when somebody repeats the command to see the receipt.
So a trail counts until one erasure in that repository has followed it and left no snapshot. `--keep-elsewhere` neither writes nor follows one.
That was not enough: [a copy that is made later](bugs/erasing/an-old-trail-took-a-colleagues-file.md) has no such erasure.

**A vault** erases nothing because a trail has come. A hostile origin could forge one that widens the vault's own `erase --everywhere`, but it could as well send a snapshot with those files at that path. Trails count against `--max-new`.

**The simulator's model knew no trails,** and about one seed in 10,000 showed that. A path was erased beside a hold, a file moved out with its stored contents, the held snapshot was forgotten, and the path was erased again. Sheaf showed the file's new name, and asked. That is right: those are the bytes that the first erasure was to remove, and could not.
`ModelledTrails` now works out each trail from the model's own choice, and follows it by the rules above. It reads the store only to learn which parts a run that was given up has left.

Seed 8201957 of ec1d124d fails without that, and passes with it. A first version read each catalog once more, which dealt every seed anew, so that the seed passed for no reason. With more holds and repetitions, a trail decided 14 erasures in 1,500 seeds, each time by contents and never by ids alone. Those seeds also found [a true bug](bugs/erasing/erasing-nothing-succeeded.md).
