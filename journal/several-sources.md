# Upkeep and answers favoured one of several sources

**Found by** testers of the operator's tools.

| It showed as | Cause | Fix |
|---|---|---|
| `forget --force`, as advised for one source, accepted another's wipe, whose files were later dropped | The flag went to every source | It needs `--source` if it could concern two, and says what it has accepted |
| One source's backlog took every night from the next | Slow sources kept the file's order | They go first in turn, by a note in the ledger. Their last nights' lengths were no guide: one that is not reached has none. |
| The weekly drill took only the source that was saved last | So `latest` is defined | `verify latest` takes each, and fails for one that has no snapshot |
| `explain` of a relative path said "in no snapshot" | Likewise | Each source is asked |
| A configured `forget` was refused if the backups had a typed `--name` | Nothing tied the name to the configuration | A snapshot notes the host and file of its configuration. Its path alone could be a backup by hand. |
| `metrics --listen` raised an alert after `rebuild-ledger --ledger NEW` | It kept the ledger of its start | It reads the note for each request |

**Two leads were unreal.** `--keep-last` keeps the newest complete snapshot whatever follows it: `Retention.NoRunOfOtherNights…` tries every series of five.
A `check` whose MinIO was stopped at six moments waited or exited with 4.

**Tests.** `test_upkeep_of_sources.py`.
