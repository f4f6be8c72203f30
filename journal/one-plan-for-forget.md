# One plan for `forget`

**The problem.** The command made the extracts of each class, then applied the source's policy, then each class's. Each step listed the snapshots anew, and each guard threw by itself. So steps disagreed, the dry run differed, and one `--force` answered questions that had not been asked ([classes](bugs/erasing/a-class-lost-its-months.md), [guards](bugs/upkeep/force-waived-what-nobody-was-told.md)).

**The plan** is made from one listing, and writes nothing. If it has extracts to make, the real run makes them and plans again. It removes snapshots only by a plan that has none. Guards return questions, and one function asks or answers them all.

| Choice | Options | Why |
|---|---|---|
| Where a class is recorded | An object of its own; **the options of each manifest** | A manifest travels with a copy, needs no new kind of object, and tells what the class was at its time |
| A `forget` that knows a class only from that | Refuse; make the extracts; **keep what is due, and exit with 3** | The rest still thins, and nothing is written by rules that the command was not given |
| A project that leaves its class | Extract its last night; follow it for good; **ask once** | With short-lived projects the first keeps an extract for each day. The second can never be ended. |
| The files of an extract that is not made yet | Unknown; **the sums of its directories** | Otherwise the dry run cannot foretell a sharp fall, and `--force` accepts it unnamed |

Only the options in bold were built.
