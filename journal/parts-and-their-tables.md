# Parts, flags and declared tables

**The problem.** A backup was one table of 132 rows in one file, which included 44 headers. Its 145 kinds of task were numbered by hand, and two lay in the engine's range. Tasks asked for the row's name in 32 places. Rows declared no writes, and their `reads` were only hints for merging. So everybody who touched a stage edited the same three files, and nobody could tell which rows might share a pass or overlap.

## Where the rows live

| Option | Verdict |
|---|---|
| One contiguous part for each folder | Impossible with the folders' order. The walk's rows come from `night`, `seal` and `keep`, and the rolling rescan's lie in the midst of the catch-up's, though `rolling` is built on `catchup`. |
| Move files until that works | It would rename what every open piece of work refers to. |
| Each row beside its function, which becomes private | It saves about 90 declarations, but scatters the jumps and the tables over 45 files. To see what can overlap, one wants neighbouring rows on one screen. |
| Rows that name their predecessor | The order would stand nowhere. |
| **Sections.** A folder's `part.h` offers runs of rows, and one function that adds its tasks. | Chosen. `stages.cpp` is about 60 lines, and shows where the rolling rescan cuts in. |

The chores use `walk`, `night`, `keep` and `catchup`, and all parts use the chores. So they are built at the top, and handed down as an argument.

The stage functions are still declared in their folders' headers. What makes them private is a test, which lists the headers that each folder shares. That list is today's truth and no ideal: `night` and `catchup` share most.

## Flags

The cursor stores its row's flags, so a task needs neither the table nor the name. Eight are phases, and eight mark one or a few rows. A restore has one, for the rows after the unveiling.

## Declared tables

`reads` and `drains` keep their meaning, since a merge changes stamps and thus what is stored. `consults` adds what is read without a merge, and `writes` is new.

| Where to check a read | Verdict |
|---|---|
| In `Walk::table` | It misses most. Over 40 places make their own reader, often of a table's newer part. |
| Give the worker only the declared tables | An undeclared one would look empty, which is a wrong answer and no failure. |
| **At a reader's first scan, by its segments** | Chosen. It sees every path, and costs one test of a null function otherwise. Segments of the base do not count, since no stage changes them. Two tables can hold the same segment, and then either may be declared. |

The lists were found by recording every use in the C++ tests, the simulator's seeds and the system tests of backups, nights and sources. So a table that only an untested path uses may be missing. That is why the check is off in the product: there it could only stop a sound run. What the lead reads while it plans is not declared, since planning is serial.

**What the lists show.** The one walk may read over 20 tables and write over 30, and about 30 rows spawn its tasks. No two of those can overlap as they are. The seal's rows mostly write tables of their own.

**Wrong guess.** I expected the reshaping to save 600 lines. It added some, since the declarations are new.

**Test.** `tests/night_digests.py` printed the same before and after.
