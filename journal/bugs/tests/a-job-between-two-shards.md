# A job that was killed between two shards

**Found by** CI, where a test killed a job and waited in vain for a `takeover` line, and then by running the system tests under load.

**Wrong guess:** that a speculative copy had won against the takeover. The failed run's output shows that the job had committed the end of its shard less than 0.1 s before its death, and had no other yet. Nothing was lost, so no line was due. The test had taken "all walkers were busy a moment ago" for "each job holds a shard".

| How it showed | Cause | Fix |
|---|---|---|
| No `takeover` line. The test of a paused job made the same assumption. | As above | `pause_with_a_shard` stops the job, asks the ledger whether it holds a shard, and tries again if not. Both tests then demand the line for that job and shard. |
| By reading: the tests of jobs in C++ counted takeovers and warnings | They ran on the true clock, where 3 s without a core is a lost job | They run on the virtual clock and a network in memory |
| By reading: a copy that won gave no line, and the report drew it as a steal | Only a fence was announced | The lead notes each shard's holder, and announces a commit by any other job as a takeover |
| By reading: a `takeover` line could name no job | It named the last writer, and a new shard has none | It names the holder |
| A rescan under churn once took over 300 s | No hang. After 62 s of rests it makes up to three tries at the projects, of which each waits for young stamps several times: 2 to 132 s were seen. That depends on which directories the churn hits. | The 300 s hold for all stages but those waits, and 780 s for the whole |
| The test of `restore --delete` found a name with a user's bytes | The user had edited a file between two kills, and the restore then brought a missing name of it back as a link, as the manual says. The remark and the exit code were right. | The test counts that name as edited |
| 13 tests of the judge failed with `SHEAF_BIN` set | The lying stand-in lost that variable, and ran `build/bin/sheaf` | It is passed on |

**What it leaves.** A rescan without a log may spend minutes on projects that it then cannot prove. Notices are not kept, so a command that is connected to no lead at that instant misses the line.

**Tests.** `test_paused_job_is_replaced`, `test_report_shows_throughput_steals_and_takeovers`, `JobTest.NobodyWaitsForAJobThatCommitsOftenAndCrawls` and `JobTest.ATakeoverNamesAHolderThatHasNotCommitted`.
