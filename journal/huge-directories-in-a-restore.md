# Restoring one huge directory

**The problem.** Through the simfs mount at 1 ms a request, one directory filled at 145 files a second, and at 154 with four times the calls. The kernel holds the directory's lock for each new name, over six round trips.
At 150 µs the 40 million files of the brief's directory would take one machine 11 hours. Only more machines help, and only if they get the work early.

| Option | Verdict |
|---|---|
| Sort its files first, in the usual tasks | Not built. All calls of all walkers would queue for the one lock while the rest of the tree waited, so the two times would add up. |
| Shuffle the packs, so that its files mix with all others | Not built. It gives up the order of bundles on disks and tapes. |
| `mknod` under the real name, which a trial timed at 222 a second | Not built. It [cannot be fenced](veil-on-parallel-filesystems.md#the-fence). |
| **Light chains of tasks, which are dealt to all jobs and run first** | Chosen. A chain has 4 calls, and a 32nd of a walker. Beyond 32,768 files it splits, or a tree with many large directories would end on 256 slow chains. |

A task of 1,024 such files could also outlast the 50 s after which its walker counts as stuck. So no task begins a file after 2 s, and the files of a large directory are taken one by one.

**What went wrong.** At first a directory was known as huge only once its first 16,384 names had been handed on. Those went into usual tasks, which put 512 calls in one machine's queue. None ended for 7 s, so nothing could be stolen, and the idle machines began speculative copies.
With 30,000 files, four mounts were 1.76 times as fast as one. Now the catalog's index is asked after 256 names, which made it 3.3.

With 100,000 files, one mount takes 151 a second. Four took 441 and 428 while other work crowded their four cores, and 466 at a higher priority: 2.8 to 3.1 times as many, for an aim of 3. The work was even all along, but each mount took about 120 a second. Whether the cores or the servers cost that was not found. All mounts share one kernel, and none of it ran on several machines.

**Measured again,** after each process had got [its own directory in the staging area](veil-on-parallel-filesystems.md#back-to-the-staging-area-on-mounts) and the windows had been mended. One mount took 166, 166 and 165 a second, in three runs side by side. Four took 635, 595 and 540, one run after another: **3.6 times** as many, and 3.3 at worst.
The same four cores carried ever more other work from run to run, which points to the cores as the earlier cause. Each restore equalled its source.
