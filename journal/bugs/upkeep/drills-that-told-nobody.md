# What a drill found was not stored again

**Found.** A tester of the operator's tools suspected it. After `verify` had named a damaged file, the next backup was
`complete` and still referred to the damaged bytes.

**Cause.** Only `check` wrote a report of damage.

**Fix.** `verify` reports the ids of the files that fail in the same way. It knows only its sample, and leaves damage of the
catalog to `check`.

**Test.** `test_what_a_drill_finds_damaged_is_stored_again`.
