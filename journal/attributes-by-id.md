# Attributes in the id table, not in the name rows

**The problem.** The catalog has a table by (parent, name) and one by id. A file's attributes and contents can live in
either. Listing and restoring go by name; change logs, hard links and rescans go by id.

**The trial.** Commit d168c3d, "Try attributes in the name rows", rewrites a real snapshot both ways with the real table
code, and reads each from a cold cache through a store that counts requests. Both keep the backlinks. It measures the
tables only: no second backup program was built. The work is a random 1% of the directories listed with attributes, and a
random 1% of the files found by id, each in key order.

| Snapshot | Attributes | Stored bytes an entry | Reads a listing | Reads a changed file |
|---|---|---|---|---|
| simfs, 1 million `tiny` files | by id | 33.4 | 2.33 | 0.33 |
| | in the names | 33.6 | 1.28 | 0.43 |
| `/usr/share` on ext4, 64,469 files | by id | 38.6 | 2.00 | 0.40 |
| | in the names | 37.5 | 1.15 | 0.49 |

Writing took 1.49 and 1.61 µs an entry on the first snapshot. The machine was shared and loaded, and that is no difference.

**The choice: by id.** The name rows win a listing by one read, and lose a changed file by a quarter. What decided was not
in the table. A file with several links would need a second form of row, since its attributes cannot be in each name. A
rename would rewrite up to 60 KiB of attributes. And a rescan can read the id table in order, which made it 3.8 times
cheaper ([rescans.md](rescans.md)).

**Wrong guess.** We expected a listing by id to cost about one read for each entry. Files that are made together get
neighbouring ids, so a directory's records share a block or two. On a filesystem aged for years that holds less well, and
neither sample is one.
