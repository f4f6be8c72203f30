# A paused `init` could replace a repository's config

**Found by** a reader of the journal: [MinIO can drop `If-None-Match`](../../init-without-conditional-writes.md) under faults, after it has passed the test of that.

**How it showed.** In a test, the late `init` exited with 0, and the repository that had been made and filled meanwhile no longer opened.

**Cause.** The condition alone decided.

**Fix.** `init` reads the config's twin before and after it writes the config. If another's twin has appeared, it puts that config back, and fails as any late `init` does.
To stand back always would have cost each `init` on S3 30 s, and a killed one could not be repeated.

**Left.** If that `init` is also killed between the two writes, `twin/config` must be copied over `config` by hand.

**Cost.** Two reads.

**Test.** `test_an_init_whose_condition_was_dropped_puts_the_config_back`.
