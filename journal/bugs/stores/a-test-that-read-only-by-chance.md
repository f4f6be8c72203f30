# A test's night read a segment only by chance

**Found by** a run of all tests, in which `test_a_night_leaves_a_late_request_behind[a read]` had no request to hold. It passed 80 times afterwards.

**Cause.** Its tree had two files, so the whole catalog lay in the manifest. The only stored segments were the night's notes of what other programs wrote on the same disk. Since jobs keep their scratch segments in the cache, one of those at most was read back. On a quiet disk the test failed every time.

**Fix.** The tree has 200 more files, so the night must read its catalog from the store. The test's limits are unchanged.
