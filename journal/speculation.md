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
