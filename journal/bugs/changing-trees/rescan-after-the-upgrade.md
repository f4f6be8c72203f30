# What nights inherit from 0.3.0

**Found by** reading the round's other faults: 0.3.0 could leave names out, or at old places, and a night from a log or a list never looks there again.

**Fix.** A snapshot carries a revision of the rules that its names were found by. A run whose base has a lower one is a rescan, and says why. It is an optional
field of `RunFacts`, since 0.3.0 calls the bytes for the next backup damaged if they have a field more. So a night by 0.3.0 in between brings another rescan.

Contents may be stale too, where 0.3.0 went by times. Those files are read once more, by the mechanism of [full-on-short-nights.md](../short-nights/full-on-short-nights.md): last in
each night, with the old digests, so that only what differs is stored.

**Cost.** One rescan for each source, and one reading of each file on sources without exact versions, spread over as many nights as it takes.

**Test.** `OlderRelease.*` in `backup_test`.
