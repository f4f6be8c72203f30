# The swinging window

**The problem.** Beside a default backup through the simfs mount, other users' p99 was over 200 times its own, and `ls -l` took 75 times as long. On `simfs://` it was 30 times.
There were three controllers, and none would do as a default:

| | What it compared | Why it failed |
|---|---|---|
| The [loose window](the-loose-window.md) | The delay with a base, plus 10 ms | 10 ms is 7 to 60 times a request. It left mounts alone. |
| The [tight window](windows.md) (`--no-greedy`) | The delay with a base that probes found | The base drifts, and holds the network's jitter and a mount's mix of calls. On real machines it was 6 to 40 times slower. |
| A mount's [width](runs-of-entries.md) | One walker's calls at two widths | It never went below 32 calls for each walker. |

## The design

Drop the base, and measure what the run itself causes. All walkers swing their load together, and the lead compares the wide phases with the narrow ones. [The manual](../docs/engine.md#windows) has the rules.

If the delay d is convex in what the run has in flight, w, then d(0) is at least d − w·d′. With the elasticity e = w·d′/d, the run so makes the mean delay at most 1/(1 − e) times as long.
That needs no base, and what does not swing cancels out.

### The trial

It was a patch on 0.6.0, with one window for a whole mount. The cells are the users' p99 over that without a run, and the run's share of what is spare. They are of one run on a crowded machine, with the scenes of `bench/sparing.py`.

| Scene | 0.6.0 | Its `--no-greedy` | The trial |
|---|---|---|---|
| `simfs://`, users take half | 30–41; 1.00 | 2.2; 0.79 | 1.9; 0.81 |
| The mount, users take half | 229–321; 1.06 | 4.6–5.5; 0.78 | 1.8; 0.64 |
| The mount, users take 3% | 123; 1.00 | | 1.5; 0.61 |
| The mount, 64 slots of 6 ms | 49; 1.02 | 3.8; 0.67 | 1.8; 0.74 |
| `simfs://`, far | 36; 0.99 | 9.5–13; 0.89 | 3.8; 0.83 |
| The mount, far | 234; 0.96 | 25; 0.76 | 3.6; 0.58 |
| Servers of 150 µs | 46; 1.00 | | 4.3; 0.92 |
| No users: the speed, `simfs://` and mount | 1 | 0.87, 0.79 | 0.91–0.98, 1.0 |

| One thing changed in it | Result |
|---|---|
| No floor | On servers of 150 µs 2.4–2.8; 0.63. With no users, 0.6 to 0.74 of the speed. |
| A lottery for turns, and no ring | 2.3; 0.73, for 1.9; 0.81 |
| A mount steered by its calls' time, with the floor of a request | With no users, 0.26 of the speed |
| No rule for caps | Under a cap users saw 6.0 times, and with the rule 1.4. |
| An aim of 0.5, and of 0.8 | 2.7; 0.95, and 2.7; 0.99 |

### What changed in building it

- **The swing is measured too.** The trial took it to be what it had ordered. Now what is in flight is the rate times the delay, so a swing that does not arrive shows neither harm nor room. A slow store, a cap or a full client then moves no window.
- **The lead's clock is the only one.** Each job estimates it from the quickest of the lead's recent orders. The trial needed the machines' clocks to agree within 10 ms.
- **A window for each server of a mount.** A Lustre client knows each FID's server. The simfs mount also no longer counts the answers that a Lustre client would have had in its cache. Together these took users at half from a share of 0.64 to 0.74–0.89; they were not measured apart.
- **Lustre's counter is `req_waittime`.** The lines for each kind of request leave out locks, and so lookups and statuses (`ptlrpc_lprocfs_rpc_sent`). NFS's sums are in whole milliseconds, which is enough at two requests in flight.
- **A call that hangs gives up its place.** At first that happened only once nothing at all had moved for a while. With 14 of 16 places hung, the wide phases moved and the narrow ones did not, so no pair was ever judged: a share of 0.56. Now each call's age counts.
- **A walker that wakes too late for its turn still has it.** A turn is about 10 ms, which a crowded machine can sleep through.

### Wrong guesses

| Guess | What happened |
|---|---|
| The least delay should be forgotten upwards, in case a server has become slower. | The run fills the queue up to the ceiling, the least follows, and the ceiling with it. With wrong clocks users saw 23 times, and rising. It now rises only while nobody is held back: 9 times, and steady. |
| Shrink faster after several bad pairs. | A step shows only a pair later, so it overshot. On a mount the share was 0.63, against 0.69 with a later haste and 0.71 with none (virtual time, means of 8 seeds). |
| The brake may cut for as long as the delay is high. | A server that turned ten times slower was left at 0.58 of its capacity. With no lasting cut at all, users of a mount saw 2.7 times for 2.3. One cut gives 0.83 and 2.3. |
| A floor of 1 ms keeps all quick servers full. | On 2 slots of 177 µs a walk took 1.14 floors, and 2.2 on a host that took a quarter of the cores' time away; 0.6.0 took 1.05 there. Waking a process then costs more than the service, and a batch waits for itself, so the elasticity is 0.6 at half of the capacity. With an aim of 0.8 up to 2 ms it took 1.08. |
| Two requests keep one slot full. | Not at 0.7 of two. On one slot of 710 µs a walk took 1.17 floors, and 1.10 with a least window of 3. |
| A queue under the floor is free. | It bought nothing, and users of 150 µs servers saw 9.5 times. Growing only while the rate does gives 7.0, with the same share (virtual time). |
| Shares that are not used do no harm, up to 8 times what is in flight. | With 64 walkers on four cores, windows of 700 to 2,500 where 300 would do. The bound is now 2. |

We looked for a sign that nobody else is there, and found none. A client sees only its own delays, and a user who takes 3% of a server does not show in those. simfs could tell, but no real filesystem does.
So an idle slow server gives 0.87 of its capacity, and the deadline rule makes up for that.

## The deadline

The driving command knows an expected end only where an earlier snapshot tells the work, and a night by the log may be five times the last. So the steps also have latest times, which the lead keeps without any driver.
At shares of 0.7, 0.89 and 0.97, the times of 0.2, 0.35 and 0.8 lose 0.06 + 0.017 + 0.014 of a night at most. Steps are never taken back: a run that has been late once has no estimate to trust.

## Both sides, in virtual time

One server; 64 walkers unless stated. `Window.DISABLED_Figures` prints this, of one seed. The users arrive all at once, so their p99 includes the controller's reaction.

| Scene | `--no-greedy` | Default | Step 1 | Step 2 | `--greedy` |
|---|---|---|---|---|---|
| Half | 2.0; 0.80 | 2.0; 0.84 | 2.7; 0.95 | 3.4; 1.00 | 21.4; 1.00 |
| Lone | 1.5; 0.87 | 1.4; 0.87 | 1.8; 0.97 | 2.3; 1.00 | 18.8; 1.00 |
| One walker | 2.1; 0.98 | 2.0; 0.99 | 2.2; 0.99 | 3.6; 1.00 | 18.9; 1.00 |
| 1000 walkers | 2.2; 0.83 | 2.2; 0.78 | 2.6; 0.94 | 3.6; 0.99 | 15.0; 1.00 |
| Wide | 1.9; 0.87 | 2.0; 0.86 | 2.2; 0.94 | 2.5; 0.97 | 7.7; 1.00 |
| Far | 3.4; 0.78 | 3.5; 0.76 | 4.1; 0.88 | 5.0; 0.92 | 19.7; 1.00 |
| Fast | 1.8; 0.86 | 7.0; 1.00 | 10.5; 1.00 | 19.8; 1.00 | 66.6; 1.00 |
| One slot | 4.8; 1.00 | 3.9; 1.00 | 2.6; 1.00 | 5.8; 1.00 | 155.4; 1.00 |
| Two slots | 2.5; 0.99 | 2.4; 0.99 | 2.4; 0.99 | 2.6; 0.99 | 90.3; 1.00 |
| Mount | 2.4; 0.72 | 2.2; 0.75 | 2.6; 0.89 | 5.9; 0.98 | 61.7; 1.02 |
| Mount, lone | 1.6; 0.81 | 1.6; 0.80 | 2.1; 0.94 | 2.9; 0.99 | 37.0; 1.00 |
| Mount, wide | 2.3; 0.86 | 2.2; 0.87 | 2.7; 0.93 | 3.2; 0.96 | 34.4; 1.03 |
| Mount, far | 2.5; 0.69 | 2.7; 0.66 | 4.1; 0.80 | 5.5; 0.91 | 46.5; 1.00 |
| No counters | 3.2; 0.88 | 3.3; 0.92 | 9.5; 0.98 | 18.8; 1.00 | 61.3; 1.02 |
| Starved | 1.9; 0.48 | 2.6; 0.54 | 2.6; 0.53 | 9.6; 0.73 | 27.9; 0.99 |
| Skew | 10.7; 1.00 | 9.0; 1.00 | 10.1; 1.00 | 14.7; 1.00 | 37.7; 1.00 |
| Slowed | 1.6; 0.81 | 1.6; 0.83 | 1.6; 0.88 | 1.9; 0.95 | 29.7; 1.02 |

## On several machines

**The question.** The tight window passed on one machine and collapsed on several. One machine has one steady clock, and its uneven link is a model. Does this one keep its share and spare users when the walkers are on machines whose clocks differ, behind a network with uneven delays?
