# The record under faults, for 0.7.0

**Problem.** The promises have to hold on the release's final code, in the eyes of somebody who wrote none of it. [The storms](storms.md) knew the rolling rescan and late endpoints, but none of the release's other work. Their restores were too small to start a job. With a ledger in a directory, their leads listened only on loopback.

| Option | Why not, or why |
|---|---|
| A script for each new feature | The features would not meet each other, nor `forget`, `erase` and a lost ledger. |
| **More parts in the storm** | Each snapshot's first restore is already judged, so it can be the truth for a target and for a bill. |

## The promises, and what holds them against a record

The list comes from the project's goals and the manual. "Storm" is `storm.py`, and "campaign" is `campaign.py`. The third recorder is the earlier script that is not kept, with four members of MinIO, layouts and hard links.

| Promise | Held by |
|---|---|
| Saved means committed | Campaign: no acknowledged count falls. Storm: an acknowledged snapshot stays. |
| Exactly once; never torn or silently dropped; `complete` has the present contents | All three |
| A run resumes and never lies; there is no dead end | All three |
| Restores are identical | Storm: bytes and modes. The other two: all attributes and layouts too. |
| Projects' grades and totals; the last copy stays; only what you name is removed; vaults; inventories | [Storm](storms.md#what-is-held-against-the-record) |
| The store and the password are enough; an old ledger is refused | Campaign `ledger`; the third recorder |
| A lost job has a successor within 10 s | Campaign |
| The rolling rescan finds what the log lacks | [Storm](storms.md#sweeps-and-unlogged-changes) |
| A new directory comes into sight whole | Storm, new: a user reads each project of a target the moment that it shows. |
| A restore keeps what has changed since it began | Storm, new: users write in the target, while the restore is killed, resumed and joined. |
| `--delete` removes only what the snapshot provably lacks | Storm, new: a spoilt target is rolled back to another snapshot. What is excluded, skipped, unproved or behind a link stays. From a `complete` snapshot, all else goes. |
| The bill adds up | Storm, new: each project's newest bytes equal a restore's, and a source's kept bytes cover all versions in its kept snapshots. In the end, `stats` equals the store's own listing. |
| The morning check is true | Storm, new: it agrees with the projects' rows, shows a killed backup as stopped, and names no trouble without a cause. |
| A night waits for its servers at the start | Storm, new: some begin without the store, the ledger or the source's root. None may give up before its deadline. |
| A deadline holds, and only a deadline makes a run push harder | Storm, new: no night is over 30 s late. There is no `haste` without `--stop-at`, or with `--no-greedy`. Users load the source at times. |
| No upload is completed twice | Storm, new: the gates count each upload's requests, and one request in 200 is late. |

No record holds these, which have only their tests: a snapshot's time; private bytes; the rights of directories; that all machines see one tree; that every night gains; the cost of a slow machine; a slow store's tenth more requests; and a loss of power.

**Sparing users** was measured apart, since a storm's machine is too crowded. Users took half of two metadata servers, with 8 slots of 8 ms each, beside a backup of three jobs. Each figure is one run of 18 s, with four faults.

| | No backup | No fault | Lead killed | Job paused | All walkers killed | Data server restarted | `--greedy` |
|---|---|---|---|---|---|---|---|
| Users' p99, ms | 11 | 22 | 36 | 23 | 26 | 22 | 103 |

## Planted faults

The checker now spoils each record in up to 54 ways, of which 33 are old. That shows only that it reads the record. So seven faults were also planted in a build of Sheaf.

| Planted in the product | The storm said |
|---|---|
| No veil | `in sight`, 9 times |
| `--delete` takes every extra file for an old one | `user's work`, 12 times |
| `--delete` never doubts the snapshot | Nothing at first, in a storm with few rollbacks. With more of them, `removed`, 395 times. |
| `stats` counts every version as the newest | `bill`, 153 times |
| `status --check` never says `stopped` | `morning check` |
| No wait at the start | `gave up`, 5 times |
| A late completion is sent again | Nothing at first, since that storm drew no late answers. Since some requests are always late, `sent twice`, 5 times. |

## What the early runs found

Twelve storms with 616 faults ran while the checks were written. Three of them had only nights and rollbacks, with a fault about every second.

| Find | Outcome |
|---|---|
| A `complete` snapshot lacked a file that had moved without a log record. | [A stated limit](bugs/changing-trees/an-unlogged-move-and-a-look-at-the-old-name.md), and the checker's one new excuse |
| The manual said that `--delete` spares every project that is not proved. A `complete` snapshot can have such projects, and it deletes there. | The whole snapshot is proved, so the manual was corrected. |
| A backup whose store is not mounted at the start fails at once, where the manual said that it waits. Found by hand. | It stays [as designed](waiting-at-the-start.md), and the manual says so. |
| `--delete` of 500 small files at depth 5 took 82 server operations a name through the mount, and 53 on `simfs://`. | Not mended. Each also takes 44 of a `--max-ops` cap. |
| A restore that a `forget` overtakes exits with 1, and can leave its run open. | Not mended. `join` names the `abort` that ends it. |

**The checker's own mistakes.** It took a directory that is listed as `unproved` for one that was skipped. It expected fractions of seconds on simfs. It demanded a veil of a restore with `--in-order` that had lost its scratch, which then fills the rest in sight, file by whole file.
The first outages at the start killed the running nights and counted on the next, but those threads were often busy elsewhere. Now a night is started inside the outage.

## The last two records

`src` changed twice more after the first of these, so there is a second. Both ran on one machine, with new seeds. Each storm had 240 s of faults, and its checker caught every planted fault for which its record had a place.

| | Before the last mends | The final code |
|---|---|---|
| Last commit | "Look a linked file's names up twice" | "Verify a part that has gone twice, once its upload is completed" |
| Storms on a directory, S3 and gates | 82001 and 82005; 82002; 82003 and 82004 | 83004; 83001; 83002 and 83003 |
| Faults; commands; users' changes | 204; 4,281; 34,734 | 166; 3,742; 30,563 |
| Nights judged: complete, partial, incomplete | 96, 12, 70 | 91, 9, 41 |
| Files judged in complete nights | 107,371 | 104,063 |
| Restores among users; their edits | 59; 370 | 60; 437 |
| Names that `--delete` had to remove, and to spare | 2,431; 1,884 | 1,677; 1,760 |
| Nights that began in an outage and made a snapshot | 15 | 12 |
| Bills; morning checks of a source | 158; 395 | 144; 336 |
| Completions, of which none went twice | 3,502 | 5,462 |
| Four members of MinIO | 82006, 32 faults: holds | 83005, 44 faults: holds |
| Campaign `full`, 300,000 files | 17 runs hold. The slowest successor took 6 s. | Not run |
| Campaign `ledger` | Failed, and holds once mended | Not run |
| Result | Four storms hold, and 82001 failed. | All four hold. |

Both failures were the tests' own, and somebody else read each mend.

- **82001.** The checker took a `still_changing` directory of a `complete` snapshot for a skipped one, and wanted 22 names below it spared. Of these, 21 were saved files that had moved or gone, and the snapshot has each living one elsewhere. The same record holds with the mended checker.
- **`ledger`** demanded exit code 0 of a restore whose snapshot was made under churn, and listed 20 old copies and one file without contents. The restore named just as many, and the judge passed. The campaign now makes a quiet backup first, and still demands 0.

**What the storms missed.** They passed builds that could [lose a repeated part on MinIO](bugs/stores/a-repeated-part-deleted-the-first.md), though dozens of parts went twice. Their MinIO has one drive, and the other recorder has no late requests. Their users make no hard links, so they could not find [a name that two lookups found](bugs/changing-trees/a-name-that-two-lookups-found.md) either.
Only three nights reported `haste`, none of them on the final code. So the record shows that no night pushed without a right to, and hardly that one pushes in time. The campaigns `incremental` and `restore` were not run.
