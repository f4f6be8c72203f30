# A joiner saw other owners, or was squashed unnoticed

**Found by** a tester of the cluster core. The sample has [since been widened](../../all-machines-map-ids-alike.md).

A client whose NFSv4 domain is wrong shows all owners as nobody, and its share of a `complete` snapshot had them so. The
probe for root squash asked for the right to write, which tells nothing on a read-only mount or a root of mode 1777. So the opener now picks up to 16 witnesses among 128 entries
near the top, with different owners and modes. One whose ctime is the same must have the same owner, and be as readable. That is a sample: a mapping that differs for one user deep in
the tree is not noticed, and only reading each entry on two machines could notice it. On sshfs a `chown` moves no ctime, and a tester lost a night to that.
Sparing the run's own machine was wrong too, since it may have been mounted anew. So on FUSE only an owner that has become nobody counts, or two that have changed.
A tree of one user that another mount shows as another's cannot be told there from a `chown -R`.

**Test.** `test_a_machine_whose_mount_shows_less_takes_no_work`, `test_a_resume_tells_a_chown_that_moves_no_ctime_from_a_mount_that_maps_no_owner` and
`test_a_mount_that_shows_several_owners_as_one_resumes_nothing`.

## Why no check can find every such mount

Take a run that is stopped before it reaches a file, and that a joiner finishes alone. The joiner shows the file as 65534's. In one site that is its owner, as root squash
leaves many. In another it belongs to a user whom only the joiner's mount does not know. Every call that any process of the run makes gets the same answer in both. So whatever saves the first
site whole saves the second wrongly. Even with a second machine at work, a mount that shows one user as another, real one is found only by looking at every entry from both.

These would narrow it. Only the last was built.

| Option | Why not |
|---|---|
| List what a joiner shows as nobody's, as is done in a user namespace | A site with one such file and several machines would be `partial` on almost every night |
| Hand such a task back, for the machine that began the run | `join` could not finish a run alone, and a joiner would give up whole batches for one file |
| Compare with the last snapshot: the same ctime, and another owner | It does not tell which of the two is right, so it would turn away the sound machine after a bad night. A first run has nothing to compare with. |
| Before each report, have the driving command look at one entry of each owner that is new to the walker | The best of them. But every walker would wait for one machine, whose mount may hang, and a thousand walkers with ten thousand owners ask ten million times, outside the caps. After a time limit it is silent again. |

## Confirming each owner: built, and undone

Before each report, a joiner's walker put one entry of each owner that was new to it into the ledger. The driving command looked at those, and answered there. Another owner at the same ctime
turned the joiner away, and after 3 s without an answer it went on. The trial had 10,000 files on a FUSE mock, 100 of them of a user whom the joiner showed as nobody, and three of its four walkers on the joiner.

| Case | Wrong owners before, in three runs | With it |
|---|---|---|
| No file is truly nobody's | 54, 63, 90 | 0, 0, 0 |
| A third of them are | 74, 76, 78 | 75, 90, 98 |
| The driving command is killed | 100 each | 100 each |

One file that is truly nobody's vouches for all that only seem so, and that is the likeliest mapping. To ask about each such file would send a squashed tree through one machine and the ledger. With 2,000 owners
three walkers already asked about 50 times, at three writes each, in the ledger on which the lead's role hangs. That took no longer, but a thousand walkers were not tried. It mends one case of three, and puts a
wait into every joiner's reports, so it was undone.

The owner is part of a file's version, so the next rescan that sees the file from a sound machine mends it.

**Tests.** `test_the_next_night_on_a_sound_machine_mends_a_wrong_owner`. The first option was built later: see [not-known-is-not-equal.md](../../not-known-is-not-equal.md).
