# Plain speculation in place of heats

[Heats](heats.md) kept the cost of a slow machine to seconds. They did it with five states that the lead sent to two jobs, 14 constants,
trust, excuses and rests, and with a whole job nested in another for a lost job's shard. That was the hardest code in the engine, 21 of
100,000 `straggler` seeds still failed, and healthy jobs were still called slow. An 8-hour night does not notice a minute, so the aim was
relaxed on purpose: **a slow machine may cost its share and 60 s**. The last commit with heats is ecaf501.

## Options

| Option | Verdict |
|---|---|
| Start a copy, and let any commit win | Not built again. It is 0.1.0's design: a slow holder commits a crumb every 2 s and always wins. |
| The copy always wins | Not built. A healthy job that feeds all others from one large directory would lose its shard every 10 s. |
| Move a lost job's tasks into a busy job's shard | Not built. It changes two keys at once, which needs a protocol for the lead that dies between them. |
| **One quota of tasks for both, and a handicap for the copy** | Chosen. The lead sends one number and compares nothing. |

The handicap, that the copy waits as long again as it has run, replaces three older rules: the winning pace, the chase, and the wait at a
shard's end. The lead also no longer remembers who is holder, rival or beaten. Each slot says which generation of the shard it builds on,
and whoever builds on an old one is told to drop it. That holds across a change of lead for nothing.

A job now has two slots. The second has one walker, lives only while it has a shard, and uses the job's one link to the lead.

## What the seeds showed

The first version failed 2 of 6,000 seeds, at 68 and 85 s.

- A copy won by finishing the stage's last shard, and the stage's scheduler ended before it had told the loser. The loser was the lead, and
  so kept the role. The scheduler now drops all losers as it ends.
- A slow job with 70 tasks in flight gave away one or two a second, which kept the only thief 94% "busy". We had hoped to drop the old rule
  for such crumbs, and could not. The 2 s after a steal count as waiting, if the holder has nothing more to give.


The next 30,000 seeds had four failures, of up to 98 s.

- A holder whose commits took 7 s always had one on its way, and the lead took that for a win, in step with the trials. Now the holder
  says whether its commit came after the quota. If not, the next copy starts at once.
- A slow job that had tasks to spare, and gave them in crumbs, was never counted as late. The 2 s now always count, at two thirds.
- A lead that is slow to the store alone cost 7 s at each change of stage. It now resigns if that happens twice in a row.

| Cost of one slow machine beyond its share | Heats (ecaf501) | Speculation |
|---|---|---|
| Mean | 0.5 s | 5.5 s |
| Worst | 22 s | Under 60 s |
| Seeds that call a healthy job slow | 10 of 100,000 | None |

## Ten seconds again

For 0.7.0 the aim went back to a slow machine's share and 10 s. One machine of four with a tenth of its CPU and link cost a night 11 to 26 s beyond its share, and a restore 18 to 76 s. A trial had put that down to the patience alone. There were four causes.

| Cause | Change |
|---|---|
| The patience of 10 s | 1.5 s, if the idle job is on another machine. On the holder's own, a copy would only double its requests. |
| The holder's slow link looked like a congested server, so no copy began for 55 s | Congestion counts only while several machines are at work. |
| A holder that had finished no task had a quota of one, and some task is always nearly done | The quota is at least what it is running, and one more. Without that one, a chain of tasks of 1.7 s won each trial with its last moment, and cost 65 s. |
| A copy of tasks of 10 s waited 10 s more | The handicap is 2 s at most, and a trial may last 30 s. |

A holder gives nothing away during a trial, and trials now come while a walk is still spreading. So one ends as soon as the holder's tasks have doubled. A loser rests for 30 s at first, and not 2 minutes.

A handicap of always 1 s called a healthy job slow in 6 of 1,500 seeds.

Not built: judging a machine by its requests' delays, without a race. A healthy job that is left with the large files looks the same.

In 2,500 new seeds of `straggler`, 23 cost over 10 s beyond the share, the worst 15.9 s, and none called a healthy job slow. The three that we traced had a machine with a lag of 0.2 to 1.7 s to everybody, so that each of its steals and commits took seconds. The workload's bound is now 20 s.

**A restore's tasks were too long for any race.** Each began 256 files at once, which took 10 s on a link of 6 MB/s, so its limit of 2 s never bit. A task now begins 32, and the next up to four times as many if that ended in time.
In single runs, a lead that slowed down late then cost 0 s beyond its share in place of 29, and another machine 4 s in place of 12. Shrinking only after a slow task gave 6 and 10 s, since a copy starts on new walkers.
