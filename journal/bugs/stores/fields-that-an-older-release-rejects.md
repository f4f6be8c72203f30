# Release 0.3.0 could not build on a newer snapshot

**Found by** a trial that ran both releases in turn on one repository, before 0.4.0 was released. The older said that a record was malformed.

**Cause.** Two fixes had each appended a field to what a snapshot keeps for the next backup. Those structs are stored by position: a newer reader
takes a shorter one, but an older reader rejects a longer one. The golden tests cover tagged records only.

**Fix.** Both are optional fields of `RunFacts`, which an older release passes over.

**Test.** `ResumeRecord.HasTheFieldsThatRelease030Reads`.
