# A command lists one source, and old tombstones are gathered

**The problem.** Among 200 sources, restoring one file took 0.9 s after one night and 4.2 s after 15. It listed the snapshots and tombstones of every source six times, and a tombstone stays for ever.

## One folder

A command that names its source now lists that folder alone. Three things stood in the way:

- It asked for the names of all sources, to tell a name from a path. It now asks for that one name first.
- A restore looks for other open restores at its target, by their holds, and those may be of any source. Looking only in its own source would be wrong for nested targets.
  So each such hold has an empty object under `restores/`, which is written before it.
- Releasing a hold listed everything. It now takes its own source and `restores/`.

An absolute path without `--source`, and an id without one, still list all sources. The first also reads each kept snapshot's entry.

## Graveyards

That leaves 365 tombstones and their twins a year in the one folder, at about a millisecond each on MinIO.

| Option | Why not, or why |
|---|---|
| One empty key for a range of numbers | It loses the ids. Prune would take each forgotten run that still has a bundle for an unknown one, fence it, and wait 30 s. A copy could no longer refuse a known id, or find its own newest snapshot in the origin. |
| A sealed record | It would turn a tombstone that anybody can write into a proved one |
| **The tombstones' own names, in one object** | A listing reads it and goes on as before, so every rule about tombstones holds unchanged |

`forget` writes one when eight tombstones have come together. It removes them only in a later call, whose listing shows the graveyard, so a listing that lags never lacks both.
A graveyard goes only for one that has all of its names, so several forgets need no lock.

With three snapshots kept, the folder has at most 16 keys on any of 365 nights, where it had 365. Each listing costs one more request for each source that has a graveyard.
If both copies of one are lost, its snapshots show as lost, and prune deletes nothing.

## Timed after a year

200 sources of one file were backed up to a directory in memory. A program then published each manifest 364 times more, and had `forget` keep 41. One file was restored, in turn from that and from a copy of its first night, on a busy machine.

| Seconds | After one night | After 365 |
|---|---|---|
| With `--source`, five runs | 0.07 to 0.10 | 0.07 to 0.11 |
| By its absolute path alone, three runs | 0.22 to 0.27 | 2.8 to 4.1 |

The second form read every entry twice. It now does so once, which takes 1.8 to 2.1 s beside 3.2 to 3.7. It still follows the 8,200 kept snapshots, since a source may once have had another root.
Asking only the heads would be flat, but would silently miss such a source. A record of each source's roots would need a new kind of object, and was not built.
