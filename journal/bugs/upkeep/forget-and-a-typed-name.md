# A configured `forget` was refused if the backups had a typed name

**Found by** a reader of the manual.

**Cause.** Nothing tied that name to the configuration.

**Fix.** A snapshot notes the host and the file of its configuration. The source's path alone would also match a backup by hand, which has a retention of its own.

**Test.** `test_a_configured_forget_knows_the_name_that_its_backups_were_given`.
