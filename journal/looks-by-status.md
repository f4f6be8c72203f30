# The rolling rescan goes by status

**The problem.** On Lustre and on a simfs mount a version is a data version, so the sweep opened every file, and asked for that, its xattrs and its project. That was 7.45 operations a file on the mount, and by inference nine tenths of a night's
requests on Lustre. A status alone costs 2.33.

Whatever changes a file's attributes or bytes moves its ctime, but for a few kinds of write, as through a mapping. While the log is trusted those have a record. So only a change that is neither logged nor stamped needs the exact look, and it may
take 28 days to find, not 7. With a list, with a log that shows no opens, and in a rescan, every look stays exact.

## What the status is compared with

| Option | Why not, or why |
|---|---|
| The version, with the ctime put into it | The first plan. Every stored version would change its meaning, so released snapshots would need a second rule, or be read again. A `chmod` would also give a new version. |
| **The record's attributes** | Chosen. They have the ctime already, in every format. A record that was not settled gets the exact look. |

## Whose look is exact

| Option | Why not, or why |
|---|---|
| A hash of the id and the lap's number | Stretches are divided and joined, and are not in one lap. An id could miss its turn again and again. |
| Every fourth look of a stretch | All would fall into the same lap, whose nights would cost three times the others'. |
| **The time of each stretch's last exact look** | Chosen. Each night the quarter of its share that has waited longest is exact, and so is whatever has waited for over three periods. Parts keep their time, and joined ones take the older, as for the rota. |

A snapshot without those times has had only exact looks.

## Measured

20,000 tiny files on a simfs mount, 23 nights without a change, which are four laps. Operations for each file and lap, with all else that those nights ask:

| | Metadata | Data | Both |
|---|---|---|---|
| 0.6.0 | 5.93 | 2.09 | 8.02 |
| By status in three looks of four | 2.68 | 1.35 | 4.03 |
| And a directory's status from its listing | 2.56 | 1.33 | 3.89 |

Nothing of this ran on Lustre.
