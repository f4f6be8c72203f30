# Under a cap, a cut-off machine slows the sound ones (open)

**Found by** a tester of clusters, on real processes: two machines with `--max-ops 1000`, and one's packets to one data server dropped from about 4 s on. 0.7.0 had slow nights in that scene too.

**How it showed.** Most nights took 23 to 50 s, against 23 s without the fault. In three of about 45, the stage that tries failed files again saved 5 to 9 files a second, and one had 5,700 left after 150 s. In the one that was measured, both metadata servers were at the cap, and the data servers got 15 and 60 requests a second. The cut-off machine kept its shard, and no copy of it was started. No data was wrong.

**Cause.** Not confirmed. The guess is that the cut-off machine's repeated tries take the credit, which is dealt by what is wanted (`engine/allowance.cpp`), while a used-up cap forbids copies (`engine/stage_scheduler.cpp`).

**A wrong guess.** We took it for [a cap that hid a dead server](a-cap-hid-a-dead-server.md). That fix made no difference here.

**Test.** None yet. On real processes it goes by timing, and a first scene in the simulator did not show it: two machines, a cap of 100, about 1,900 calls that each pay one credit, and one machine cut from a data server after 2 to 6 s. Over 12 seeds, nights took 19 to 23 s without the cut, 19 to 25 s if its calls failed at once, and 21 to 27 s if they failed after 4 s. The source in memory has no separate open, read and close that each wait for credit, which may be what it takes.
