# The content hash, and nonces

**The problem.** A chunk of a large file that equals its previous version is not stored again, and a hash decides that.
Users choose the contents, so it must be a cryptographic one. It runs over nearly all of the 3 PB.

Measured on 4 MiB chunks, in CPU time, as the median of three runs on a busy, shared EPYC with SHA instructions, with
Debian 12's OpenSSL (commit "Measure RocksDB's table files, hash partitions and other hashes", 664c2e8):

| | For each MiB |
|---|---|
| **HMAC-SHA-256** | 0.83 ms |
| BLAKE2b-512 | 1.23 ms |
| SHA-512/256 | 1.63 ms |
| SHA3-256 | 2.53 ms |
| XXH3-128, which is not cryptographic | 0.09 ms |
| For scale: sealing random bytes | 0.51 ms |
| For scale: sealing bytes that compress 2:1 | 1.49 ms |

SHA-256 is the fastest of those that qualify, on processors with SHA instructions. It is keyed, so a digest says nothing
about a file to someone without the key. BLAKE3 was not measured: we found no C library of it in Debian 12. The hash is
about a third of what a compressible chunk costs. Small files are not hashed, since GCM authenticates their block.

There is no probe for incompressible data. zstd at level 1 already passes it at a third of the cost of data that
compresses, and a probe could misjudge a block of mixed files.

## Nonces

Random 96-bit nonces under one key are good for about 2^32 blocks, and a site may write 10^10. A counter for each process
would need numbers handed out by someone. So each process draws a 128-bit salt, derives a key from it, and counts under
that key. It costs 16 bytes a block, and one HMAC whenever a reader meets another writer's block.
