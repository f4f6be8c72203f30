# Runs of entries

**The problem.** Release 0.4.0 was fast on `simfs://`, but sites read a mount. Beside a bare program that makes only the needed calls (`bench/bare.cpp`), it took 1.2 to 1.8 times as long for a cold full run of small files,
3.4 times as long at 3 ms a request, and 3.7 times the CPU for a warm rescan. A rescan took 15.5 operations a file through the simfs mount, and 1.8 requests on NFS, where the bare program has 7.5 and 0.31.

| Cause | How it showed |
|---|---|
| "Is it unchanged?" was a capture with a flag. Where a status could not vouch, it fell through to a whole capture, which was thrown away. | A rescan through the simfs mount was slower than the full run. |
| Each file was a call of its own. Once the disk was cold, each was handed to a thread and back. | 4 futex calls and 2.8 context switches a file; 17 µs a hand-over |
| One flag chose the pool for the whole source | `--cross-mounts` tripled a rescan's CPU on a plain disk. |
| A walker had 32 calls in flight, whatever the distance | Four times the walkers halved the time at 3 ms. |
| On NFS every open was followed by a forced status, and a rescan forced one for each file that the listing had just brought | Counts of `/proc/self/mountstats` |

## The design

Each gain is of that change alone, from trial patches on 0.4.0, unless it says otherwise. [performance.md](../docs/performance.md) has the whole.

| Change | Gain |
|---|---|
| `Directory::confirm()` asks only for statuses, and a source whose statuses cannot vouch says so beforehand | simfs mount: 15.5 operations to 8.5. tmpfs: 16 calls to 9. ext4: 14% less CPU. |
| A data version that equals the known one needs no second status (measured on the built design) | 8.5 to 7.5 |
| `captureAll()` on a local mount is one call for up to 32 new files. On a cold disk it opens all, and asks for their pages first. | A third less time; 72 µs of CPU a file to 47 |
| Up to 256 statuses share a call, and each mount chooses between in place and the pool | `--cross-mounts`: 32 µs to 21 by the sharing alone |
| The width grows from 32 to 128 | At 3 ms, a fixed 112 took 7.4 s for 16.2. |
| NFS: no forced status after an open, which asks the server by itself | One request less for each file that is read, and for each directory |
| NFS: a cached status will do once the walker is older than `acregmax` | A rescan: 1.77 to 0.88 together with the row above |
| NFS: a directory waits for the tick of a fine clock, and no status asks for the atime (built design, together) | A rescan: 0.75 to 0.64. The newest directory used to be unsettled, which cost a further pass over all. |

`decide()` stays the only judge. The walk asks it ahead what each entry of a run needs, fetches that in one call, and hands the answers in as `Prefetched`. A run does only what is plain: a file that is leased, busy, mapped or behind a mount
is left to the old single call, with all its retries. Under a cap each entry is a call of its own, since credit is paid and a night is cut between calls.

**Why a cached NFS status is safe.** A snapshot promises each file as it was at some time during the run. The client shows a status for at most `acregmax` after it sent the request, and a walker opens its source after the run has begun.
So after that time any status is of the run. Names are another matter, so a directory's status is still forced before its listing and in the pass. The status is asked for as `stat` would, and not from the cache alone: that has the client write back
what a local writer holds, which moves the times.

**The width.** A fixed 128 would put four times the queue before a busy server's users, and gains nothing there.

| Rule | Why not |
|---|---|
| By a probe of the root's round trip | Lustre answers that from a lock, with no request. And a queue looks like distance. |
| A wider `Worker::width()` | Tasks weigh their memory in shares of it, so large reads would have taken four times as much. |
| Compare each width with the narrowest | Built first. A server that is full at 64 is exactly on the line at 128, so the step that gains nothing was kept. |
| A semaphore in which a call takes 128 over the width | Built first. Those who wait keep their old share, so a step showed only after it had been judged: 52 calls at a full server, against under 38 now. |

So a walker doubles its width while calls wait for room, and steps back if they become 1.4 times slower. It then rests for 16 decisions.

**The server's clock.** A file is old only by its server's own clock, which Sheaf follows through ctimes. So a tree that was all made at once, on a server with nothing newer, was read twice, and again the next night: 6.8 requests a file for a rescan.
But an NFS server stamps the atime of what is read. If that moves over a read of one byte while the ctime stands, it is the server's clock. The atime alone would not do, since anybody can set it. A walker needs about 7 such reads, and gives up after 256.

**Old kernels.** Without `openat2` and mount ids in `statx`, a rescan took two calls a file, and a capture nine more than on a new kernel. A status by name now compares devices, since a file of the same device that is bound over the name has another version.
An open for reading does the same, and the status after a reading asks for no mount. That leaves no further call in a rescan and three in a capture. These are counted from the code: the stand-in for RHEL 8 is a tracer, so `strace` cannot run beside it.

## What did not pay

| Tried | Result |
|---|---|
| io_uring for open, read and close, in the bare program | Warm: 6.05 µs for 6.26. Cold: 3.0 s, against 2.5 s with `WILLNEED`. For `statx` and xattrs it is slower. |
| Leaving out all six checking calls | 2.2 µs of 6.3, for the promise of no torn copy |
| mimalloc; glibc's larger thread cache, no fast bins, huge pages for the heap | Nothing beyond the noise of a shared machine |
| Keeping each entry's `Facts` across the call for its run | On `simfs://` 3,072 are in flight, and they had left the processor's cache when the answers came. They are made twice instead. |

**A wrong alarm.** When the simulator's source learnt to confirm, 35 of 1,000 seeds stored a name that a file never had. Its versions are counters, so another file at the name could have the same. A mount's version hashes the inode number.

## What is left

| Gap | What is known |
|---|---|
| A warm rescan takes 3.6 times the bare program's CPU, as 0.4.0 did in the same run. On a crowded machine it showed 3.0, and a tenth less than 0.4.0. | The profile is flat: `statx` and `getdents` 30%, catalog cursors and their reads 19%, scrypt 12%, opening each directory twice 11%. Seven walkers read 98 MB of the catalog, and each directory costs four cursors. |
| A cold rescan of tiny files took 2.2 s, and 0.4.0's 1.2, in one run on a busy host. On real files they were equal. | Three runs each on 7 cores of a crowded machine did not repeat it: 1.7 to 2.1 s, and 1.9 to 2.0. So cold rescans have gained nothing. |
| Tiny files from `simfs://` run at 0.89 of 0.4.0's rate, with 15% more CPU. | On 4 cores it was 0.95. The stages `seal/sums` and `seal/twins` are new, and zeroing huge pages takes 2%. |
| NFS: 0.64 requests for the bare program's 0.31 | About 3.3 GETATTRs, an ACCESS and a READDIR for each directory. Another 0.1 a file are GETATTRs whose cause is not known. |
| `distant` was cut off twice on a quiet machine, after 140 and 220 s, with no output. | On the crowded one it ends in 49 s, with both releases and the bare program. Which step was slow or stuck is not known. |

## A second look

| Gap | Finding |
|---|---|
| `distant` did not end | It stood in its clean-up, deleting the tree through the slow mount, which `fusermount3` had not taken away. With `umount` it ends in 17 s. On 32 quiet cores a full run takes 1.61 times the bare program's time (1.55 to 1.66), against a target of 1.6. |
| The warm rescan | [Huge pages](heap-on-huge-pages.md) took a quarter off. It is still 4 times the bare program's CPU with 32 walkers and 300,000 files. |
| `simfs://` | 0.94 of 0.4.0's rate (0.93 to 0.98). `seal/sums` takes 0.2 s of 5.5, which is most of the difference. |
| The cold rescan | Its walk took 0.55 s in one more run. No comparison with 0.4.0 came to an end. |

**The rescan's roofline.** With 400,000 files, before huge pages, the bare program is 2,800 samples of a profile, and Sheaf 11,300:

| Part | Samples | What would cut it |
|---|---|---|
| `statx` and `getdents` | 2,400 | Nothing |
| Opening each directory by name, and again in its own task | 900 | Listing a small directory in the task that finds it |
| Reading and opening blocks of the catalog | About 2,000 | 32 walkers read 185 MB of a catalog of 15. Tasks are shared out alternately, so neighbours go to different walkers. |
| Loading libraries into 37 processes | 1,100 | Loading libcurl only for S3 and etcd |

The target of 2.5 needs all three. None was built.

**The password** is a fixed 0.3 s. libsodium's scrypt took 210 ms for OpenSSL's 228, so it was not taken. Running the three passes side by side would need a scrypt of our own.

**Commands.** Beside restic, only `dump` of large files loses, at 2.0 s for 1.6. That was not profiled.
