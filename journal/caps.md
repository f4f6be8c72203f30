# Holding a cap over many walkers

**The problem.** The lead divided a cap evenly among the busy walkers, and each paced itself. A walker works in a few
directories at a time, so on a few of the 16 servers, and its share of the others was lost. Bytes had never been measured with
`simfs stats`. When they were, they were far worse, for two reasons that reading the code then showed. They were paid for after the
read, so each walker began with a thousand files unpaid. And a fiber slept off its debt at the old rate, so raising the cap did nothing.

`bench/caps.py`, 4 jobs of 8 walkers, on a shared 32-core machine at a load of 35 to 70. The least and the most over any 10 s:

| Cap, in turn | Even shares (efe9376) | Credit |
|---|---|---|
| 2,000 requests a second | 84–89% | 100–103% |
| then 500 | 70–75% | 100–101% |
| 50 MiB a second, `small` files | 110–166% | 99–102% |
| then 5 MiB | 68–624% | 97–100% |
| then 200 MiB | 5–6% | 98–103% |
| 10 MiB after 100, `real` files | 79–601% | 91–104% |

**Options.** Steering the shares by measured use is the smaller change. It was not built: while demand is low the shares must rise,
and then 32 walkers can each take the whole cap until the next measurement. With credit the upper bound is a matter of counting.
The lead makes credit at the cap's rate, and nothing is sent before it is paid for. Walkers ask for what is waiting, so none of it lies idle.

Three details matter:

- **A reserve.** Asking only for what waits would cost a round trip to the lead for each window of requests. A walker keeps what
  it used in the last quarter of a second, and sends back the rest. With the lead's 0.3 s of savings that bounds a burst at 5.5% of 10 s.
- **Whole payments.** Equal trickles to 64 walkers who each wait for a chunk of 4 MiB would complete together. Each is paid in full
  before the next gets any.
- **The size first.** Under a byte cap a small file gets a look of its own, for its size. The wait then lies before the two looks
  that prove the copy, and does not make a changing file more likely to be skipped.

**The price.** Without a lead no credit is made, so a capped run stands still for some seconds when the lead dies. A busy job sends
20 messages a second where it sent 4. That is untried at 1,000 jobs.

**A wrong guess.** A cap of 10,000 first showed 72–90%, which looked like walkers queueing at one server while others idled. The
same build at top priority held 94–103% from its start: the machine had been short of CPU.

## How closely release 0.2.0 held its caps

`bench/caps.py` samples `simfs stats` during a backup by 4 jobs of 8 walkers, on 16 metadata servers, and changes the cap twice. These are the
least and the most over any 10 s that start 2 s or more after a change, in one run on a shared 32-core machine:

| Caps, in turn | Share of the cap |
|---|---|
| `--max-ops` 2,000, 500, 10,000, at the busiest server; run at top priority | 100–103% |
| `--max-rate` 50M, 5M, 200M, on `small` files; at a load of 70 to 100 | 92–107% |
| `--max-rate` 100M, 10M, 300M, on `real` files; likewise | 97–104% |

A machine that is short of CPU falls below a high cap: at that load and normal priority, 10,000 gave 77–105%.
