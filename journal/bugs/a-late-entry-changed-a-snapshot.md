# An entry that landed late changed a snapshot

**Open. Found by** one of 14,000 seeds of `simulate old-ledger`.

**How it showed.** A snapshot that had been reported later had other rows.

**Cause,** by the trace. A lead made its snapshot the head, and was paused before it had listed it. In that moment the ledger went back. The run ended anew with a second manifest, which was listed. Then the first lead's entry landed. Of two entries the one with the lower random name counts. The first manifest's segments may have been removed by then.

| Option | Trouble |
|---|---|
| Ask the ledger again just before the write | The pause can fall after that. |
| One key for the entry, written only if absent | Some stores have no such write, and a blocked write needs a new key. |
| Order the names by time | Clocks differ. |
| Order them by how many manifests the run had when its lead came to publish | One more listing in each backup, which may lag. This looks best, and was not built. |

**Test.** `Publishing.AnEntryThatLandsLateChangesNoSnapshot` is expected to fail.
