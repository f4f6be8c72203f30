# Quicker tests

**The problem.** `.ci/run` took 25 to 33 minutes on 32 cores, so little was tried before it was merged. It printed no times. `./dev test` ran its build, lint,
C++ tests and system tests in turn, and the system tests, which wait much, came last and had 12 workers.

**The floor** is the CPU time of all parts over the cores. With each part timed:

| Part | CPU seconds |
|---|---|
| The optimised build, with the packages | 4,470 |
| System tests | 6,040 |
| The builds with AddressSanitizer and ThreadSanitizer | 4,760 and 3,420 |
| Lint | 2,570 |
| C++ tests: plain, under ASan, under TSan | 840; 2,240; 3,540 |
| Fuzzers, with their build | 650 |

In all that is 28,700 s, or 15 minutes. A fresh clone on 32 cores took 1,088 s, with a few small builds beside it. So little is left to gain by scheduling, and 12 minutes needs less work.

**What was done.**

| Change | Gain by itself |
|---|---|
| clang-tidy 22, which does not match its checks against system headers | `backup/open.cpp` 14.0 to 3.6 s of CPU, `gaps_test.cpp` 30.1 to 7.3 s. The first figures are with its profiler on; an earlier sample without it came to 5,300 s for all sources, against 2,570 now. Four of its new checks are off. All the old ones stay. |
| The system tests start right after the build, beside everything else, on 20 workers, the long folders first and one test at a time | Not timed alone |
| Their build and TSan's, whose tests take longest, go first, then the other builds; clang-tidy, which divides evenly, fills the gaps | With the sanitizers' builds at the lowest priority too, on a busy machine, they ended after the system tests, and all their tests were still to come |
| 16 shards for the three long C++ test programs, in place of 5; one test that took over 8 minutes under TSan is cut in two | Not timed alone |

**What was not taken.**

| Option | Why |
|---|---|
| Precompiled standard headers | 19 to 27% of a compile, on three files. They hide a missing include, and did so within an hour of use. |
| `-O1` | 4 to 9% more, and it would no longer test what is shipped |
| ccache in CI; lint only for what has changed | A fresh clone is cold. `./dev check` uses both. |
| A cheaper password hash for tests | Each command spends 0.4 s in scrypt, which may be a third or more of the system tests. It would take a switch in the product that weakens passwords. |
| Fewer seeds under the sanitizers | It eases a check |

**What more workers showed.** A port of simfs is free from its drawing until its server starts, and while that is down, and dozens of clusters at once had clashed. Each test's cluster now has a
loopback address of its own. One test took for granted that a night writes one bundle, and got three. The likely cause is that all tests share a filesystem, so that their changes
overflowed its fanotify queue and it started over. A filesystem for each worker would end that, and the waits in `syncfs`; it was not tried.

## Less work

The first whole run on other hardware took 1,385 s, so three of the options above were taken up again, in a form that meets the objection to each.

| Change | Gain by itself | The objection |
|---|---|---|
| `-O1` and precompiled headers, under the sanitizers only | The build with TSan: 3,420 to 1,800 CPU s | The plain build and clang-tidy still see a missing include, and test what is shipped |
| A program of the tests, `cheap_key`, replaces the key of a fixture's repository | 0.4 s for each command but the first two | The product has no switch. It opens any sensible cost, as it must for old keys. |
| Each worker has an ext4 of its own, on a loop device | Not timed alone. Beside builds on the same disk, a restore of 20,000 files had taken 54 s, nearly all in `syncfs`. | |

A profile of the seeded tests under TSan is flat, and all in its checks of reads and writes. Its fibers are no cost.

## Less compiling

The whole run then took 17.3 minutes, too near its limit of 18. The three builds and clang-tidy were 11,300 of its 21,000 CPU seconds.
clang's time trace of twelve sources, spread over the tree, put three quarters in the front end, and half of the whole in included headers. No single source stood out.

| Change | Gain by itself |
|---|---|
| glibc's heap on huge pages, for clang and clang-tidy | The twelve sources: 56.6 to 48.1 CPU s, and 45.7 with a heap that grows in larger steps. One run on a busy machine, where the same work varied by a tenth. |
| Precompiled headers in the plain build too, and in all builds with the project's own headers that most of a target includes | Not timed alone. With the other two rows, the plain build went from about 4,000 to 2,890 CPU s, and to 3,620 in a second run. Both shared the machine with other work, which inflates CPU time. |
| `decode<BackupState>` is compiled once | 1.75 s in each of about 50 sources, in each build and in the lint. Most of it is Boost.PFR counting fields. |
| The 120 seeds of nights are six tests, and `backup_test` has 32 shards, which begin first | No CPU. The longest test under ASan is a sixth as long. |

The objection to precompiled headers was that they hide a missing include. They also hide warnings in the headers themselves. clang-tidy now has a folder of its own, configured without them.
It reported an unused variable and a comparison of signs that were planted in `base/error.h`.

| Not taken | Why |
|---|---|
| mimalloc under clang | 43.0 s against 45.7, which is within the noise, for one more package |
| Unity builds | Not tried. Names in unnamed namespaces would have to differ between all sources of a target. |
| Shorter stacks for ASan's allocations | Recording them is 11 to 15% of a profile. But with 6 frames a test took 3.1 and 4.7 s, and with 30 it took 3.5 and 4.7. Reports would say less. |

**The whole run gained nothing by this.** It took 1,106 s, and 28,700 CPU s. The builds took 3,890, 3,370 and 2,270 CPU s, about as before, and the lint 2,740. The tree had grown a little,
and the earlier run was on another machine, so the two do not compare well. The old and the new build were never timed in turn.

The tail was still ASan's. Its build had a lower priority than the C++ tests of the other two builds, so it ended at 762 s, and its tests ran alone for the last two minutes.
The sharded tests, which go by simulated clocks, now yield to that build. The floor is 900 s.

## Less waiting

For 0.6.0 the whole run took 18 to 28 minutes. The system tests waited for 58% of their time, on 20 workers, and began only after the whole optimised build.

| Change | Gain by itself |
|---|---|
| [A clock that events move](a-clock-for-system-tests.md), first, so that more workers bring no flakes | See there |
| The programs of the system tests are built before all else | They start after 147 s. The C++ tests' build, 2,090 CPU s, is no longer in their way. |
| 36 workers, the longest tests first, by `tests/durations.txt` | 425 s beside all other parts. Not timed alone. With 20 workers and the old clock they took 829 s, on a busier machine. |
| TSan neither builds nor runs the suites of the virtual driver | Its tests: 3,540 CPU s at 0.5.0, and 550 now. Its build stays at 1,790. |
| clang-tidy is a target with dependencies (`tidy.cmake`) | A second run lints only what has changed, of 2,850 CPU s. clang-tidy drops `-MD`, so the preprocessor is asked through `-Wp`. |
| [The guard](true-rights-and-one-guard.md) looks each directory up once | `Churn.KeepsThePromises`: over 510 CPU s to 89. The slow test was a slow product. |

A fresh clone then took 969 s, with two small builds and some tests beside it, and 25,900 CPU s. So the floor is 810 s. The tail was ASan's again: its build ended at 609 s, and its longest shard took 326 s more. That build now yields least.

**Wrong guess.** One test demanded the word "root" in a message, and passed only because the temporary folder was `pytest-of-root`. Another folder showed it.

**What is left.** Twelve minutes need 3,000 CPU s less. The largest parts are ASan's build and tests (8,400), the system tests (5,200) and the plain builds (4,300). A cap on the seeds under ASan was not taken, since it would drop seeds.

## The tail

CI's last minutes were one shard under ASan, with `Restore.LargeDirectoriesAndLinkGroupsSpanBatches`. Giving ASan's build priority gained nothing. A profile showed the cause in the tests' own filesystem: for each new link it asked every earlier link's directory who may reach it. With each directory asked once, the test takes 3 s without ASan, where it took 29.

## Groups, and no scrypt

For 0.7.0 the whole run took 1,340 s and 35,400 CPU s, where it had taken 898 s a few hours before.

**Wrong guess:** that a few new tests had made most of that, or that the product had slowed down. Each C++ test was timed alone. The six large programs took 1,570 CPU s in all, of which the five sweeps of `Churn` took 710, and no other test over 22.
The profiles of `backup_test` and `Churn` are flat: no function has over 7%. The builds and the lint, which grow only with the tree, had each become about 1.4 times dearer, as had the whole. So most of the step was probably the machine. The two commits were not timed in turn.

All figures below are CPU seconds on a busy machine, from one run each. "Before" is the run of 1,340 s unless it says otherwise.

| Change | Gain by itself |
|---|---|
| Sources are compiled in groups: the tests in every build, and all under the sanitizers (`unity.cmake`) | The builds with ASan: 4,940 to 2,740. TSan: 2,400 to 1,390. The fuzzers: 710 with their runs, to 385 without. The plain tests: 2,800 to 2,200, since half of theirs is linking. |
| Tests make their repository with a cheap key from the start (`cheap_init`), and the clock's keeper reads a waiting thread's stack only once | The system tests, with 24 workers: 6,410 to 4,830, and 715 to 543 s. The first run was under `perf`. The keeper's share: one test went from 82 to 26 CPU s, and from 293 to 73 s. |
| 20 seeds under the sanitizers, in place of 60 | `backup_test` and `catchup_test`, built for coverage: 547 to 359 |
| ASan notes two frames of each allocation's stack, in the C++ tests | A sample of seeds: 45.2 to 39.0. A failure replays with whole stacks. |

**The whole run** then took 27,200 CPU s, which is 850 s of 32 cores. It lasted 1,178 s, beside other builds and simulations, and was not timed on an idle machine. ASan's C++ tests took 4,410 where they had taken 7,500, its build 3,110, and the system tests 5,320 in place of 6,730. The lint's 4,070 are now the largest part after those.

**Groups.** A time trace of 32 sources under ASan put 61% in the optimiser and the code generator, much of it on the same instances of `std::map`, `encode` and the like. No precompiled header saves that.
The objection had been that private names must differ between all sources of a target, and that a clash would show only in CI. `tests/unity.py` now reads the names that each source and its headers declare, and keeps those that clash apart, so nothing was renamed.
What is shipped is still compiled source by source. So is the lint, which alone sees a missing include.

**Seeds.** `SHEAF_SEEDS` replaces a test's own count, so 60 had *raised* that of the dearest tests, which try 12 to 45. By `llvm-cov`, 20 seeds reach 25,739 of the 25,764 lines of `src` that 60 reach, and 18,450 of 18,527 branches. The plain build keeps all seeds, and ASan all of the simulator's.

**The slowest system tests** did not sit out true timeouts, as had been guessed. The two slowest were on the test clock already. In one, hundreds of threads waited for a mount, and the keeper read each one's stack at each step, for 7 ms. The rescans under churn do wait in true time, but use little CPU and begin first.

| Not taken | Why |
|---|---|
| Groups or precompiled headers for the lint, which would save over half of its 4,000 | Nothing else would see a missing include |
| `-fdelayed-template-parsing` for the lint | 53.5 to 47.0 on twelve sources, and templates that nobody uses would go unread |
| A smaller fake stack, or none, or a smaller quarantine for ASan | 39.0 to 35.7, 33.3 and no further gain. Each finds fewer late uses. |
