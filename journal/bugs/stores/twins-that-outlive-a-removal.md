# Twins that outlive their removal

**The symptom.** A prune was killed just as a member of MinIO came back. Until the next prune, `check` failed over two roots of pack tables that had only their twins.
Twins are removed first, so the rule was that a twin which is alone means a loss.

**The cause.** We had guessed that the returning member brought the twins back. It does not: of 200 objects that were removed while one of four members was down, none came back.
But for at least five seconds after its start, in three of four restarts, that member refused each removal once, with `SlowDownWrite`, and confirmed it when it was repeated.
Presumably it sees two drives of the four, removes the shards on those, and then finds nothing left to remove.

| Removals, on MinIO RELEASE.2025-01-20 with two parity drives | Refused, then confirmed | Served by another member afterwards |
|---|---|---|
| At the member that has just started | 890 | 167 |
| The same, and then once at another member | 451 | 0 |

So the twins' removal was confirmed and not done, and that of their objects went to a sound member. A twin whose writer is paused for a whole prune leaves the same state.

**The mends.**

- With several endpoints, a removal goes to two. The same false answer could have left a key, a hold, or a bundle with erased bytes. A run's states are spared, since each checkpoint removes one.
- `check` asks whether a record that lacks one of its two copies is still needed (`upkeep/check/leftovers.h`). That also serves behind a load balancer, where there is no second endpoint.
  A pack table is needed if it has the only row of the latest copy of some pack in use. A graveyard, an edition's entry and a note of the ledger are needed until a later one covers them.
- The simulator then showed the same in `prune`, in one seed of twenty: it called a layer damaged of which only the root's twin was left, if it could not yet remove it.

| Not chosen | Why |
|---|---|
| Only warn of half-lost pack tables | The loss of a needed one would pass with exit code 0 |
| Take a table for a leftover if its bundles have gone | A prune that is killed may have removed the table and not yet the bundles |
| Send each removal to all endpoints | Six members would get seven times the requests |
| Repeat only the removals that were refused | The refusal may have gone to a process that has died since |

**The tests.** The simulator never ran the part of `check` that reads these records. Now it does, and its store leaves twins of pack tables behind.
`Twins.OneThatOutlivesItsRemovalIsNoLoss` puts back every twin that 20 nights have removed, and `test_short_listings.py` has an endpoint that only claims to remove.
