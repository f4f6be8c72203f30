# A cut rescan drops an untouched name (open)

**Found by** a tester of short nights, whose script draws days of changes and nights with deadlines, and compares each morning's restore with the tree.

**How it shows.** About one night in a hundred, an `incomplete` rescan lacks one file that the snapshot before had and that nobody touched. The file has
one link, and `sheaf skipped` lists its name as `slipped`. It was seen as root and as a plain user, on tmpfs. One such night on simfs lacked a directory
below a pending one.

**What is known.** One cause of the same symptom is mended: a new hard link made `Tidier::trimNames` cut the old name, by a count of links from an
earlier night. After that mend, 1 of 149 nights still showed it. The guess, not confirmed, is that a stale name of the same object wins in
`trimNames`, since a cut night has seen neither.

There is no test in the project yet, since the nights that show it depend on where the deadline falls. The next step is to draw links that come and go in
`Closing.Each*`, whose clock is simulated.
