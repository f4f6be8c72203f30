# A cap hid that a server was down

**Found by** a tester of clusters, with `--max-ops 200` on simfs and one of two data servers down.

**How it showed.** The backup used its whole night of 150 s, and saved 3,781 of the 4,959 files that it could reach. With two machines, of which one had lost a data server, the sound one sometimes crawled.

**Cause.** A failed call counts as silent only if the rest of the source answers within a second. That question queued behind the walker's own requests for credit. So no silence was noted, and each task was repeated every second, which used up the credit. On mounts the question already passed the cap.

**Fix.** simfs's source asks on a connection of its own. That night now takes 70 s and saves all 4,959.

**Cost.** While calls fail, a walker opens up to four connections a second to each metadata server. Their greetings take no slot of the server, and do not count toward the cap.

**Test.** `SimfsSource.AskingWhetherServersAnswerWaitsForNoCredit`.
