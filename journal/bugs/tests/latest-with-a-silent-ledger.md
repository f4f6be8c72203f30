# `latest` could mean the night before

A listing of S3 may lack a new object for some seconds, so readers ask the ledger for each source's newest snapshot. If the ledger was silent, they warned and went on. A script that restored
`latest` right after a backup then got the night before, with exit code 0.

Such a reader now waits out the listing lag, once. Refusing was no option, since a restore must work without a ledger. Waiting at every listing would stall a mount for half of each minute, and gains
nothing that a command can promise: only what was published before it began is sure to be found.

**Cost.** Without its ledger, each command on S3 starts 30 s later. `SHEAF_S3_LISTING_LAG=0` removes that for a server whose listings never lag.
