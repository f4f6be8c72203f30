# The weekly drill and `explain` took only one source

**Found by** a tester of the operator's tools. The others were never drilled, and `explain` said of their relative paths that no snapshot had them.

**Cause.** `latest` is the newest snapshot of all.

**Fix.** `verify latest` takes each source, and `explain` asks each. A tester of the fix showed that a configured source with no snapshot was passed over; it now fails the drill.

**Test.** `test_a_drill_…` and `test_explain_of_a_relative_path_asks_each_source`.
