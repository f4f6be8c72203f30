# A repair took forged contents for small files

**Found by** a reading of the manual's caveats.

**How it showed.** A vault had lost a bundle, and its origin had other bytes for a file of 100 bytes, sealed with the master key. `check --repair --from` took them, and the vault's old snapshot restored them.

**Cause.** Files under 2 KiB had no digest, to keep catalogs small.

**Fix.** Every file that is not empty gets one. So a small file that is read again, and is unchanged, is no longer stored again either.

What an older release has saved cannot be verified, since nothing in the repository depends on the lost bytes. A repair still takes those, as it would otherwise mend no old pack, and warns of each such pack.

**Not chosen.** A copy could note a digest of each block as it arrives. But prune thins blocks, and an origin that is mended from a copy would gain nothing.

**What it costs.** 17 bytes in the catalog for each small file, which do not compress, and one BLAKE3 of it.

**Tests.** `test_a_repair_takes_no_forged_contents[100]`, `test_a_repair_says_that_it_cannot_verify_the_small_files_of_an_older_release`.
