# The path of a byte

In 0.2.0 a byte was copied seven times, and every buffer was fresh: 68,000 page faults for each GB. Throwaway patches showed that no one
change doubles the rate, and that seven together halve the CPU. Their figures, as a share of 0.2.0's CPU on `real` sizes:

| Step | Alone | What was built |
|---|---|---|
| Keyed BLAKE3 for HMAC-SHA-256 (0.14 against 0.64 s a GB) | 0.86 | LLVM's copy, the only one for C in Debian 12 |
| [Compression by sample](compression.md) | 0.82 | With a check of the sample |
| No hop through the daemon's socket | 0.88 | Shared memory |
| Buffers that are reused | 0.89 | The shared slots for packs, and higher thresholds of malloc for chunks |
| Compressing into the pack, and encrypting there | 0.95 | The same |
| Intel's AES-GCM | 0.98 | Only with AVX-512 and VAES; elsewhere OpenSSL gives the same bytes |
| Receiving straight into the chunk | 0.98 | For reads of several stripes |

## Choices

**The digest.** GMAC would gain three points more, but whoever holds the key can forge a collision. SHA-256 on many lanes was not built or
measured: it needs 16 chunks at hand in one walker, which is twice what a walker reads at once. A row names its algorithm, and against an old row both are
computed, once.

**Shared memory, or walkers that upload.** The patch let walkers write their own packs, which is simpler. But one walker cannot fill a large
object between two checkpoints, so the daemon must see all packs. Each walker has a file in memory with six slots. The daemon maps a slot only while
it uploads it, so that its own size stays bounded. A walker without a free slot uses the heap and the socket, as the simulator always does, so
nothing that is right depends on the sharing.

**A pool for chunks.** The patch replaced `operator new`. We left chunks as strings, and told malloc to keep its large blocks. That
leaves them on small pages, which the patch found 12% dearer than huge ones.

**Bundles.** A bundle is one stream, since appending to one file from many threads only spins on its lock. A job opens more while all
are busy, so a slow job makes one bundle for each checkpoint and a fast one several. Every pack's offset is fixed when it is queued, so a
checkpoint can hold the rows at once and still show one instant. A part's memory is freed once it is written. So an upload that the store
drops cannot be repeated, and costs the job its work since the last checkpoint.

## Against 0.2.0

In turn on 32 quiet cores, into memory, as ratios of the rate and of Sheaf's CPU. Neither machine that we were given had AVX-512, so the wide cipher is in none
of these. The first series is one run each at full size, before bundles. The second has them, at about half the size, as medians of three.

| Work | First: rate | CPU | Second: rate | CPU | Aim |
|---|---|---|---|---|---|
| `real` | 1.79 | 0.50 | 1.49 (1.46-1.79) | 0.56 | 1.55; 0.55 |
| Random | 2.53 | 0.36 | 2.10 (1.81-2.14) | 0.45 | 2.5 |
| Floats | 1.94 | 0.50 | 1.58, one run | 0.63 | 2.5 |
| `small` | 1.27 | 0.72 | 1.19 (1.14-1.25) | 0.76 | 1.2 |
| One file | | | 1.29 (1.21-1.30) | 0.61 | 1.5 |
| Headers and programs, where 0.2.0 also read each file twice | 1.45 | 0.65 | | | CPU 0.8 |
| Tiny files | 1.35 | 0.85 | 1.23 (1.22-1.25) | 0.93 | 1.35 |
| Random, mounted, to the disk; to MinIO; one run | | | 0.97; 1.51 | 0.60; 0.59 | CPU 0.4 |
| Restore of `real`; from MinIO; one run | | | 1.59; 0.96 | 0.76; 0.94 | |

The second series misses the aims that the first met. We did not find out how much of that is the shorter runs, the bundles, or the other changes
that came between, such as twin copies. In a profile of random bytes, 27% of all cycles were the kernel's copy into new pages of tmpfs, 6% OpenSSL,
7% Sheaf's own code with BLAKE3, and 19% idle. The disk took 1.4 GB/s where it can take 5.2, which is the first thing to look at: direct writes come from the
small pages of the shared memory, one stream to a bundle.
