# simfs's state: a computed tree, a journal, and changes across servers

## A billion names with no table

A server must list a directory in hash order from any cookie, look up any name, and describe any id, with nothing stored. Real
hashes of 40 million names would have to be sorted. So the order comes first: rank r of n has a cookie somewhere in the r-th of n
equal steps, and a multiplication modulo n maps ranks to children. Without that multiplication a listing would come in the order
of ids, and flatter a catalog that sorts by id. A name carries its child index, so a lookup parses the number, spells that name
and compares.

A striped directory picks a name's stripe by that number. With a hash of the name, one stripe could not be listed without
computing all the others' names.

One thing is kinder than a real hash: computed cookies are spread more evenly than random ones, so ranges of a split differ by
one entry and not by a square root.

## One journal for recovery and for ground truth

The judge needs every change that ever happened, and a server needs to survive `kill -9`. An embedded database would serve the
second and need a history beside it. One append-only file serves both: a server writes the pending block before any reply
leaves, and replays the file when it starts. Written bytes are read back from where they landed in it. The price is that it never
shrinks, and that the overlay lives in memory. I did not build the alternative.

Events carry a hybrid logical clock, so a judge's mark parts earlier changes from later ones even when machines' clocks differ.

## Changes that span servers

If the client made a rename in two steps, a killed restore would leave two names, and a walk could see a file twice where Lustre
never shows that. So servers run a two-phase commit, coordinated by the one that logs the change.

Each change is written once, as a function that does not wait. When it needs something from another server it stops, that is
fetched and locked, and it runs again. Local state is never locked, since the last run and the commit have nothing between them.
A change that is all local is the same code with no second run, and costs no fiber.

The storm test runs 12 users on a few names while servers are killed and connections break, on a virtual clock. It checks the
tree against ground truth, link counts, and that each acknowledged change is logged once. `SIMFS_SEEDS` sets how many seeds it runs.

What was wrong, and what found it:

| Mistake | Found by | Cure |
|---|---|---|
| I guessed that locking a whole directory for half a millisecond was harmless. Renames between the stripes of one directory then refused each other for ever: a restore of 2 million files stood at 1.77 million after 80 s, with 16 operations a file. The storm test had passed 600 seeds, since it has no deadline. | The first restore of `/big` | Locks on single names. The same restore took 11 s and 3.4 operations a file, at a load of 64. |
| A create whose answer had to be repeated gave `ENOENT` if someone had removed the object meanwhile. | The storm test's second seed | It reports success. |
| A log without readers records nothing, so a registration that was lost and made again showed no gap. | The test of Sheaf's simfs source | The first registration writes a mark, as Lustre does. |
| A data version was a counter, so it could come back with other bytes after a loss of power. | Reading the code | It is the change's stamp. |
