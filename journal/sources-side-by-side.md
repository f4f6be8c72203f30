# Sources run side by side

**The problem.** The sources of one configuration went one after another. Four bugs had each added a rule to their order: new ones last, those that took all night last, a rotation among those, and a second turn for one that
was held up, with two keys in the ledger. A source that hung before its run was open still cost all later ones their night, and so did a dead data server in `verify`. 200 small sources took 63 to 94 s, most of it waiting.

| Option | Why, or why not |
|---|---|
| Fibers in one process | Opening a source makes calls that cannot be given up, and the guard against those ends the whole process. The options of a command are also bound to one session. |
| All sources at once | 1,000 sources would be 3,000 processes at least. |
| **A process for each, a bounded number at once** | Chosen. It is the same command for one source, so it has no rule of its own. The parent reads the password, the configuration and piped patterns once, and hands them on with its etcd token. |

A bound alone would let eight sources that hang stop the rest. So one that lasts gives its place up, to a second bound. Beyond that the oldest snapshot goes first, which needs nothing in the ledger.

**Cores.** An equal share for each would leave a site's one large source with a sixteenth of the machine all night, and all cores for each would multiply the walkers. So a source starts with its share, and adds a job when others
have ended. None is taken back, which costs at most the harmonic sum of the shares.

**Logins.** 160 jobs made over 1,000 logins to an etcd on one core, since each costs 0.08 s of bcrypt and a slow one was sent again. They now get the command's token with their launch.

**Measured,** on a crowded machine with a directory store: 200 sources of 20 files take 11.4 s and then 10.8 s, where 0.4.0 took 60.4 and 44.5 s beside it. The 160 jobs make one login.

**Left.** The warning that nobody compacts etcd has no test. A machine that joins helps one run at a time.

**Tests.** `test_many_sources.py`, `test_hung_mounts.py`.
