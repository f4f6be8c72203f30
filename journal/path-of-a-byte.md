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
