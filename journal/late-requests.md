# Late requests and late endpoints

**The problem.** A night waits for about 200 requests to the store in a row, and a restore for 160. So it pays the store's slow answers in full. With four machines and a night of 35 s, 0.6.0 lost 23 to 29 s if one request in a hundred took 5 s, 24 s if one endpoint of four added 0.5 s, and 40 s if one held its writes. The only rule was to [follow a later request](lost-store-member.md) that had been answered, and a chain has no later one.

## When a request is late

A trial kept a median for each kind of request in each process, sent again after eight medians, and paid from the budget of probes. It cut the 1% tail to 0 to 3 s. Three things were changed for the product.

- **The budget is its own, and only answers fill it.** The old one gains a token each second in each process, so it bounds nothing as a share of the requests. Sixteen answers pay for a repeat, and 48 for that of a part of 8 MiB, whose first copy goes on loading a link.
- **A command's processes share the medians, the budget and the rests,** in 64 KiB of shared memory. A walker often makes too few requests to learn anything. To pass it on through the lead was not built: it would cost a field in four messages, and another machine may have another way to the endpoint. Each machine pays three late answers for that.
- **The first attempt is closed,** as in the trial. Beside the second, it might hold the object's lock.

## What may go twice

A request that was left can land at any later time. The trial sent everything again but completions.

| Request | If the first lands late | So |
|---|---|---|
| A read | Nothing | Again |
| The start of an upload | An empty upload, which prune drops | Again |
| A part | We believed that MinIO only renames it into place, under a lock that the completion excludes. But it first deletes the part that is there. Other servers may free what the object is being made of, and were not checked. | Again, at AWS. [At MinIO that was wrong](bugs/stores/a-repeated-part-deleted-the-first.md). |
| A removal | It could take a hold or a repaired object that was stored since. The keys of plans and checkpoints are never used again. | Again, for those |
| MinIO's single PUT of a plan or a checkpoint | Two versions can [lose the key](bugs/stores/one-version-of-a-key.md). Under a key that nobody was told, it is only garbage. | A new key |
| Any other PUT | It could bring back a removed object, or an old `config`. A resume point is found by a listing. | Waits |
| A completion | | Waits |

So a late completion, or a late PUT of a segment to AWS, still costs its 5 s if a stage waits for it. That is most of what is left. Such requests keep away from an endpoint whose last answer was late.

A lead stored all of a stage's shards anew if one key was spent. With 1,000 shards and a 1% tail it would have done so until the budget was empty. It now keeps those that are stored.

## What the first runs showed

- One slow endpoint still cost 10 s. Small listings and denied reads ask *every* endpoint, and so waited for the one that rested. They now leave it out if most others are asked, as they did one that is down.
- One endpoint that held writes still cost 12 s, all after the last stage: the second copy of a removal went to it.
- A store that took 0.95 s for everything got a probe from each process every second, 30 among 300 requests. That was so in 0.6.0 too. A probe counted as failed after a fixed 0.8 s, and an endpoint that is down is probed again. That limit now follows the usual delay.
- When all requests turned slow at once, 24 of 160 were repeats and probes, since each rare kind learnt of it alone. The median of all small requests is now a floor for every kind, and nothing goes again for 1.5 s after most endpoints were late. That left 6. Without the limit of 1.5 s, one held request beside one that was merely late waited for ever, since no answer came to clear the count.
- One slow endpoint then still cost 8 to 10 s, and seldom rested. The guess was the crowded machine. But the median was one number that stepped towards each answer, and doubled for one that was far off, so as to follow an overload quickly. With a quarter of the answers far off, it settled at four times the true median. It is now the true median of the last eight.
- Three medians in place of five were not tried. A large MinIO has so long a tail that healthy endpoints would rest.

## What it costs now

Four machines in network namespaces with throttled links, four members of MinIO and three of etcd, on one machine at a load of 150 to 770. A calm run took 37 to 54 s, and the figures are good to about 5 s. They are seconds over the calm run. `simfs` judged every result.

| Fault | Night, 0.6.0 | Night | Restore, 0.6.0 | Restore |
|---|---|---|---|---|
| 1% of requests take 5 s, one endpoint | 23, 29 | 4, 14, 17; and 2, 4 with the earlier median | 12, 23, 23 | 0, 4, 15 |
| The same, four endpoints | | 6, 7, 18 | | 0, 0, 0 |
| The same, with AWS's single PUTs | 7 | 0, 5, 6 | | |
| One endpoint of four adds 0.5 s | 24 | 2, 2, 6 | 32 | 6, 7, 9 |
| One holds its writes | 40 | 7, 7, 9 | | |
| Every request takes 0.1 s more | 23 | 14 | 16 | 8 |
| A member's link carries a quarter of the need for 60 s | 51 | 39, 47 | | |

Each of the three nights over 10 s met two to four late completions. On the slow link, 45 s are the link's own. A store that took 0.9 s for each of a night's first 60 requests got 1 more, where 0.6.0 sent 25 more.

## Blocked, or only slow?

A write that stood still for 15 s counted as blocked by a lock, and its job discarded all that it had not committed. With one member on a slow link, that is true of every large write.

| Evidence that others succeed | Verdict |
|---|---|
| A later write of the process was answered | Not built. A lead that waits for one locked key makes no other write. |
| Other keys stand still too, so it is the store | Not built. A lost member leaves many keys locked, and all parts of a bundle have one key. |
| **A witness:** a part of that size, in a new upload that is then aborted | Kept. It costs each process one write for each doubling of the wait. |

When a store recovers, the witness may be answered just before the write itself. So that gets two more seconds.

## A frozen member

No request to a living member of MinIO is answered while another is frozen, even under a new key, so sending again cannot help. To let the lead run a site's command against the member was rejected: a backup program should not hold the right to kill its store. A watchdog on each of MinIO's hosts needs no such right.

It must never take a second member. A lock in etcd would ensure that, but would need etcd. Each watchdog keeps one question open to its own member from before it looks at the others until it kills. Two members cannot then each be frozen while the other is seen to answer. A member that is still starting answers with `X-Minio-Server-Status: offline`, and counts as away.

**The slow link, again.** One run on idle cores had cost 57 s, against the 51 on record for 0.6.0. So both releases ran that scene side by side, three times each, on a crowded machine. It cost 39, 48 and 58 s, and 0.6.0 46, 46 and 58. We see no difference. The link itself needs about 45 s.
