# The swinging window

[A short queue](a-short-queue.md) has replaced this.

**The problem.** Beside a default backup through the simfs mount, other users' p99 was over 200 times its own, and `ls -l` took 75 times as long. On `simfs://` it was 30 times.
There were three controllers, and none would do as a default:

| | What it compared | Why it failed |
|---|---|---|
| The [loose window](the-loose-window.md) | The delay with a base, plus 10 ms | 10 ms is 7 to 60 times a request. It left mounts alone. |
| The [tight window](windows.md) (`--no-greedy`) | The delay with a base that probes found | The base drifts, and holds the network's jitter and a mount's mix of calls. On real machines it was 6 to 40 times slower. |
| A mount's [width](runs-of-entries.md) | One walker's calls at two widths | It never went below 32 calls for each walker. |

## The design

Drop the base, and measure what the run itself causes. All walkers swing their load together, and the lead compares the wide phases with the narrow ones.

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
| A floor of 1 ms keeps all quick servers full. | On 2 slots of 177 µs a walk took 1.14 floors, and 2.2 on a host that took a quarter of the cores' time away; 0.6.0 took 1.05 there. Waking a process then costs more than the service, and a batch waits for itself, so the elasticity is 0.6 at half of the capacity. With an aim of 0.8 up to 2 ms it took 1.08; the bound is now 4 ms. |
| Two requests keep one slot full. | Not at 0.7 of two. On one slot of 710 µs a walk took 1.17 floors, and 1.10 with a least window of 3. |
| A queue under the floor is free. | It bought nothing, and users of 150 µs servers saw 9.5 times. Growing only while the rate does gave 7.0, with the same share (virtual time, and a floor of 2 ms). |
| Shares that are not used do no harm, up to 8 times what is in flight. | With 64 walkers on four cores, windows of 700 to 2,500 where 300 would do. The bound is now 2, or 6 once the swing has shown room. |

We looked for a sign that nobody else is there, and found none. A client sees only its own delays, and a user who takes 3% of a server does not show in those. simfs could tell, but no real filesystem does.
So an idle slow server gives 0.87 of its capacity, and the deadline rule makes up for that.

## The deadline

The driving command knows an expected end only where an earlier snapshot tells the work, and a night by the log may be five times the last. So the steps also have latest times, which the lead keeps without any driver.
At shares of 0.7, 0.89 and 0.97, the times of 0.2, 0.35 and 0.8 lose 0.06 + 0.017 + 0.014 of a night at most. Steps are never taken back: a run that has been late once has no estimate to trust.

With users at half and no earlier snapshot, a backup through the mount that took 9.2 s with `--greedy` was complete after 9.9 s, in a window of 13 s whose closing begins at 10.5. On `simfs://`, one that took 9.8 s was not.
So a night that fits with less than a tenth to spare can still miss its end.

## Both sides, in virtual time

One server, of 9 slots of 1.5 ms unless the scene says otherwise. `Window.DISABLED_Figures` prints this, of one seed. The users arrive all at once, so their p99 includes the controller's reaction.

| Scene | `--no-greedy` | Default | Step 1 | Step 2 | `--greedy` |
|---|---|---|---|---|---|
| Half | 2.1; 0.80 | 1.9; 0.82 | 2.6; 0.94 | 5.8; 1.00 | 27.2; 1.00 |
| Lone | 1.4; 0.87 | 1.4; 0.87 | 1.8; 0.96 | 3.8; 1.00 | 22.8; 1.00 |
| One walker | 2.2; 0.98 | 2.1; 0.98 | 2.1; 0.99 | 3.6; 1.00 | 21.4; 1.00 |
| 1000 walkers | 2.3; 0.80 | 2.2; 0.79 | 2.7; 0.94 | 2.9; 0.99 | 12.3; 1.00 |
| Wide | 1.9; 0.87 | 1.9; 0.85 | 2.1; 0.91 | 2.4; 0.96 | 7.9; 1.01 |
| Far | 4.7; 0.78 | 4.3; 0.80 | 4.4; 0.88 | 5.1; 0.95 | 27.9; 1.00 |
| Fast | 1.8; 0.87 | 20.9; 1.00 | 22.1; 1.00 | 29.0; 1.00 | 66.6; 1.00 |
| One slot | 5.4; 1.00 | 4.9; 1.00 | 2.5; 1.00 | 5.9; 1.00 | 175.7; 1.00 |
| Two slots | 2.6; 0.99 | 2.4; 0.99 | 2.4; 0.99 | 2.5; 0.99 | 122.9; 1.00 |
| Mount | 2.5; 0.72 | 2.6; 0.72 | 2.7; 0.89 | 5.4; 0.98 | 61.3; 1.02 |
| Mount, lone | 1.5; 0.80 | 1.5; 0.80 | 2.1; 0.93 | 2.9; 0.99 | 37.0; 1.00 |
| Mount, wide | 2.2; 0.87 | 2.6; 0.85 | 2.4; 0.93 | 3.3; 0.97 | 34.1; 1.03 |
| Mount, far | 4.1; 0.69 | 3.3; 0.71 | 5.2; 0.86 | 7.9; 0.94 | 46.5; 1.00 |
| No counters | 3.0; 0.92 | 2.8; 0.90 | 5.1; 0.97 | 10.8; 1.00 | 61.3; 1.02 |
| Starved | 1.9; 0.53 | 1.9; 0.51 | 2.8; 0.59 | 11.9; 0.85 | 17.9; 0.95 |
| Skew | 23.9; 1.00 | 12.0; 1.00 | 23.1; 1.00 | 20.7; 1.00 | 37.2; 1.00 |
| Slowed | 1.5; 0.82 | 1.5; 0.82 | 1.7; 0.89 | 2.8; 0.94 | 32.0; 1.02 |

## On real processes

All are single runs on six cores of a crowded machine, which also lengthens the p99 without a run. They were taken as the design settled, and not all with its last form.

| Scene | Users' p99; the run's share |
|---|---|
| `simfs://`: users take half; the same of 64 slots of 6 ms; far | 1.4; 0.82. 1.5; 0.87. 4.7; 0.76 |
| The mount: half; 3%; wide; three runs; far | 1.5; 0.73. 2.6; 0.73. 2.2; 0.94. 1.6; 0.94. 4.2; 0.63 |
| Users take half, with the last form and a quieter baseline: `simfs://`; the mount | 2.6; 0.79. 2.1; 0.78 |
| 1,000 jobs of one walker, users take a quarter | 2.7 to 3.2; 0.77 to 0.79, from half a minute after the start |
| Servers of 150 µs | 36; 0.97 |

| With no users | Speed, over that of `--greedy` or 0.6.0 |
|---|---|
| A backup from default servers; a restore to them | 0.95 to 1.0; 0.97 |
| Through their mount | 1.0 or more |
| A walk of 8 servers with 2 slots of 177 µs; with 1 of 710 µs | 1.02 and 1.08 floors, where 0.6.0 takes about 1.05 |
| One huge file from data servers of 2.5 GB/s; of 100 MB/s | 0.86; 0.87 |
| CephFS by `ceph-fuse`, which has no counters that we read | 1.0: 3.8 to 3.9 s, for 3.6 to 4.2 |
| NFS 3 and 4.2 in an emulated guest that is its own server | 0.43 and 0.47. The counters steered. The server shares the walkers' cores, so its delay does rise with every call. |

### Idle slow servers

Restores lose more than the table above suggests. These are seconds of single runs on a crowded machine, with no users. Backups from slow servers took 1.0 to 1.5 times as long as with 0.6.0.

| A restore of tiny files to | 0.6.0 | Default | `--greedy` |
|---|---|---|---|
| Servers of 2 ms, with `--in-flight 8` | 12 | 70 | 13 |
| 128 slots of 5 ms | 55 | 86 | 66 |
| 4 slots of 1.5 ms, by 24 walkers | 34 | 48 | |
| The simfs mount, 8 slots of 3 ms | 35 | 62 | |

Traces of the windows showed three causes, which are mended:

- **simfs's `--in-flight` did not slide.** Any request waited for its client's last batch, so a second request doubled the delay, and the window sank to 3.
- **The quick start ended falsely.** A restore begins with directories, and one that spans servers takes twice as long. One server's window so left its start at 16, and took 6 s to reach 256. The start is now taken up again once the window has passed that size, two pairs have had room, and no queue stands.
- **The mix of requests passed for elasticity**, of 0.1 to 0.2, with a delay within a tenth of the least. Such a pair now counts as no slower.

| Seconds, side by side on a crowded machine | 0.6.0 | Default | `--greedy` |
|---|---|---|---|
| 2 ms with `--in-flight 8`, two runs | 6.8, 7.7 | 11.3, 15.1 | 7.1, 8.3 |
| 128 slots of 5 ms | 47 | 63 | 50 |
| 256 slots of 5 ms, 60,000 files, two runs | 7.5, 9.2 | 12.9, 16.7 | 8.2, 11.1 |

So only the first scene has clearly gained. The last had taken 12.5 s for 6.3 before, and its runs differ by as much as the changes do. The scenes with 24 walkers and with the mount were not run again.

| Users' p99 and the share, in virtual time; means of 48 seeds | Before | Now |
|---|---|---|
| Half | 2.05; 0.79 | 2.07; 0.80 |
| Mount | 2.33; 0.73 | 2.34; 0.73 |
| Wide, with users who surge each second | 2.2; 0.36 | 2.6; 0.40 |
| A mount with gusts | 5.7; 0.46 | 5.1; 0.42 |

After a false end, 1,024 slots of 10 ms were 0.04 to 0.08 full at 3 s, and now are over 0.75. Neither rule does that alone on all three seeds.
Ignoring all delay below 1.1 times the least in every pair gave shares 0.04 higher, but users' p99 rose by a twentieth, so it was not kept.

What is left: the window stays small for as long as a restore makes directories, since their delays vary by themselves. The narrow phases and a restore's lulls leave a full server idle. And on `simfs://`, a wait at the client's own `--in-flight` limit still counts as the server's. The client should hold such requests back before it times them, as Lustre's does.

### Quick servers: speed won

The aim was a p99 of at most 6 times on servers of 150 µs, and nine tenths of the speed with no users. We did not reach both. Where the cores are the limit, a walker takes 4 to 8 ms for one round of its fibers, and a short queue means small batches.

| Floor of quick servers | Users' p99 | Speed with no users |
|---|---|---|
| 1 ms | 16 times; 10 to 13 on a machine with a busy host | 0.6 to 0.8 |
| 2 ms | 22 to 40 | 0.8 |
| 4 ms, but the quick start ends at 1 ms; with an aim of 0.7 too | 25; 14 | 0.9; 0.85 |
| 4 ms | 36 | 0.95 to 1.0 |

The trial had 4.3 times with a floor of 1 ms, which we could not repeat. It applied the floor to each request and not to the mean, so it felt the tail; that is the next thing to try. Sending only when a quarter or half of the share is free gained nothing.
Such users now wait about 8 ms at worst, which is about as before. `--no-greedy` is for them: 1.8 times and 0.87 in virtual time.

## On several machines

**The question.** The tight window passed on one machine and collapsed on several. One machine has one steady clock, and its uneven link is a model. Does this one keep its share and spare users when the walkers are on machines whose clocks differ, behind a network with uneven delays?

One machine had the servers, the users and the store. Three more had 16 walkers each, with clocks 0.23 s ahead and 47 s behind, and round trips of 3 to 6 ms. They were virtual machines that lost up to a third of their time to their hosts, and traffic used their cores. Each figure is of one run, 12 to 20 s after its start.

| Scene | At first | Now | `--greedy` |
|---|---|---|---|
| `simfs://`, users take a quarter | 2.7; 0.83 | 3.1; 0.81 | |
| The mount, the same | 5.9; 0.73, and **5.0; 0.14** | 4.9; 0.56, and 6.3; 0.84 | 32; 0.90 |
| Servers of 150 µs: the share | **0.20** | 0.70 | 0.84 |

The clocks did no harm, but stalls did. They ended the quick start at a window of 16, and a mount's window is judged only once a second, so the brake's cuts took back what it gained. Now:

- The start tolerates three times the delay's own spread, and a long streak of room doubles the steps.
- No cut lasts while the swing keeps finding room.
- The ceiling waits for a phase, since a queue stands and a stall passes. This came after the runs above, as did phases of three calls for four.

With gusts of up to 30 ms in virtual time, the share was 0.15 at first, 0.19 with the first two, and 0.46 with all (means of 4 to 40 seeds).

## A greedy run among surges

The loose window's test had users whose load changed between 0.2 and 0.8 each second, and allowed them a p99 of 200 ms. It went with that window. Put back, it failed. In virtual time, with 1 and 64 walkers on a quick and an uneven network:

| | Users' p99, ms | Share |
|---|---|---|
| As built | 547 to 656 | 0.83 to 0.98 |
| The ceiling waits for no phase, which the run's own queue had made seconds long | 118 to 307 | 0.95 to 1.04 |
| That, and the least delay fades as it did in the loose window | 116 to 296; not kept | 1.0 |
| It waits for three least delays, and the window grows a quarter as fast (chosen) | 74 to 150 | 0.96 to 1.01 |

On a mount the short wait cost a starved machine a quarter of its speed, so calls keep the phase. None of this was timed on real processes.
