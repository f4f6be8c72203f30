# A dropped connection saved untouched files as empty

**Found by** a tester of sources, with `sshfs -o reconnect`. After 12 drops in 4 s, 3 to 17 of 4,500 files had no bytes in a `complete` snapshot.

**Cause.** An unknown filesystem's sizes may be false, so Sheaf reads for the end. After a reconnect, a descriptor can stand for another file. Its end then overruled the status, and the second reading
compared only the bytes before that end, or none.

**Fix.** An end that differs from the status must be found again through a second open (`readableSize`). The status is fetched in between, since the kernel takes a short read for the file's new size.

**Repositories.** Such a copy was never settled, so the next night read the file again. The snapshot itself stays wrong.

**Test:** `test_one_descriptor_that_ends_too_soon_does_not_shorten_a_file`.
