# A night waits for its servers

**The problem.** In mid-run, an outage of the store, the ledger or the source cost its own length. In the first second of a night it cost the night: `backup` gave up after 8 to 13 s, and neither the systemd unit nor the Slurm script runs it again. The short patience was meant for mistyped addresses.

## Options

| | Verdict |
|---|---|
| `Restart=` in the unit | Not built. It helps no cron job or batch script, and a relative `--stop-at` would begin anew. |
| More patience in the HTTP client | Not built. The source and directories do not go through it, and some callers count on a quick failure. |
| Wait around each step of the start | Not built. There are seven, and the next that is added would be forgotten. |
| **Start the whole night again, until jobs have begun** | Kept, and [later](bugs/engine/an-outage-after-an-earlier-run.md) also after that. To run the same command again was already safe after any failure. |

There is one exception to that: a list of changes that came through a pipe cannot be read twice. Once it has been read, the command fails as before.

## Away, or mistyped?

| What does not answer | It is awaited if |
|---|---|
| A path | Always. A mistyped one is missing, which is another error. |
| An S3 store | This machine's cache has seen that location, or the store itself says `SlowDown` |
| The ledger | The repository names it, or the cache has seen the one that `--ledger` gives |
| A `simfs://` source | Its newest snapshot or its open run has that location |

Any 503 was first to count as proof of the address. But a web proxy says 503 of a host that it cannot find.

`join --wait` waits for the store in the same way. A batch script starts it at the same moment, and the night would otherwise run on one machine.
