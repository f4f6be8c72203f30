# A file had more names than links, and was not pending

**The problem.** About one seed in a thousand of `./dev mounts` found a file with two links stored under three names, and listed only as `vanished`. A restore then makes a link that never existed. All were later nights of a rescan of several nights, which have no passes. There were three ways to it:

| Way | Why nothing counted the names |
|---|---|
| A link moves ahead of the rescan, is met there, and moves again before it is read | Only a run with passes had such a file arbitrated. The audit passed over every skipped file with several links. |
| A pending file with a name too many leaves all its names | Its note changed from pending to `vanished`. Its record did not change, so no audit saw it. |
| The rescan has passed the name that is gone, and the next night is cut too | On purpose: [the second try](a-moving-link-cost-a-still-one.md) listed it as unproved, so that the rescan could end. |

The oracle of `./dev mounts` had been taught to excuse the second. That was wrong, and the excuse is gone.

**The rule.** Without a log, no file has more names than links unless the verdict owns up to that file, as pending or as an error. The seal holds it, and no writer need remember it. The audit sees each file that was read. Each skipped file has a note, and the seal sifts all notes, whichever night wrote them. Both send the file to arbitration.
A file that cannot be read has no count to go by, and its other names may be true. So it keeps them, and the night is `partial`.

**How a rescan ends without the second try.** Arbitration comes last, when a short night may make no more calls. But the night has looked the pending file up before, to read it. It now asks for all of its names then, and writes down those that it has missed. Those may go as surplus even in a cut night: a lookup has shown which they are, and not a count.
To drop every missed name at once would be simpler. It would take a true link from a file whose directory was only renamed.

`SurplusNames` has a scene for each way, and all three failed before. The oracle of `backup_test` now checks the rule in every snapshot without a log.

**A count chose among names that errors hid.** A file had three links, one was removed, and two of the directories gave EIO. The count of two was true, so the night dropped one of the two names that it could not see: in half of the cases the one that nobody had touched. And a file that could not be read kept its old count of one, so a new link looked like a move.
Now names behind an error or a mount go only all together, once every link has been seen elsewhere, and a failed reading keeps no old count. So a file can have a name too many there, below a directory that is listed. A seeded test had demanded the opposite, no more names than links. It now demands that no true name goes, and none too many once all links are in view.

**A night that lost its log.** The new check then found a fourth way, in one seed of 2,000. With a log the seal trusts every name that was seen, since the catch-up takes away those that were left. A night that closes without its records did so too, and the next night of that rescan kept the surplus. Such a file is now pending.
The same search showed the oracle of nights asking for every link of a file without a log. A link that moves again behind the sweep is only listed, as `slipped`, and the oracle now knows that.
