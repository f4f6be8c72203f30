# With `POSIXLY_CORRECT` set, `[^k]` left out what it should have kept

**Found by** a tester of sources. The snapshot was `complete`, and lacked exactly the files that the pattern was meant to spare.

**Cause.** With that variable, glibc's `fnmatch` takes a caret at the start of a class for a plain character.

**Fix.** A pattern's `[^` becomes `[!` when it is parsed, which means the same everywhere.

**Test:** `test_a_caret_negates_whatever_the_environment_says`.
