# A cap hid that a server was down

**Found by** a tester of clusters, with `--max-ops 200` on simfs and one of two data servers down.

**How it showed.** The backup used its whole night of 150 s, and saved 3,781 of the 4,959 files that it could reach.

**Cause.** A failed call counts as silent only if the rest of the source answers within a second. That question queued behind the walker's own requests for credit. So no silence was noted, and each task was repeated every second, which used up the credit. On mounts the question already passed the cap.

**Fix.** simfs's source asks on a connection of its own. That night now takes 70 s and saves all 4,959.

**Cost.** While calls fail, a walker opens up to four connections a second to each metadata server. Their greetings take no slot of the server, and do not count toward the cap.

**A wrong guess.** Under a cap, a machine whose packets to one data server are dropped can slow a sound machine to a crawl. We took that for the same bug, and it is not. Of 18 such nights of 35 s, run at once on four crowded cores, 9 had not ended after 75 s without this fix, and 8 with it. That [stays open](a-cut-off-machine-slows-the-others.md).

**Test.** `SimfsSource.AskingWhetherServersAnswerWaitsForNoCredit`.
