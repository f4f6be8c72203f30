# No listing is trusted to be complete

**The problem.** The [fault check](fault-check.md) saw a MinIO of six members leave an acknowledged object out of a listing, just
after all had restarted. Its source shows why (`listPath` in `cmd/metacache-set.go`, RELEASE.2025-01-20): a member asks the drives
that it sees, and lists what half of *those* hold. Sheaf took every listing for the truth.

A test store that hides keys from listings showed what that costs. With four snapshots there are 15 ways to hide some of their
entries. On bc42d92:

| | Wrong in | Why |
|---|---|---|
| `prune` deleted a snapshot's data | 3 of 15 | The newest two or more were hidden. The head was safe, as it comes from the ledger, but nothing asked for the numbers below it. |
| `snapshots` and `check` left some out, and said nothing | 4 of 15 | Only a gap *between* listed snapshots showed. |
| `latest` | | It was the newest that was listed. |
| `forget` | | A sharp fall in a hidden newest snapshot did not stop it. |

We had thought that the check for gaps in the sequence covered prune. It needed the ledger's head as its last number.

## Every use of a listing

| Folder | A missing object did | Now |
|---|---|---|
| `snapshots/`, for the base of a backup | Nothing: that comes from the ledger | |
| `snapshots/`, for all else | The above | Joined with the heads, which are read first. A gap is waited for. |
| `snapshots/`, to tell a stale ledger | Let it pass. Prune then took the hidden snapshot for an aborted run. | A prune that finds objects of a run it knows nothing of waits out the lag, and reads again. A backup looks again when it publishes. |
| `snapshots/` and `ledgers/`, in `rebuild-ledger` | An old head; or an older note of the ledger that outranks the new one | It waits out the lag first. |
| `keys/` | `key passwd` left the old password a second key. With no key listed, "lost its keys". | It waits out the lag before it removes any. An empty folder is waited for. |
| `moved/` | A sound pack was reported as missing | Waited for |
| `damage/`, `checks/`, `logs/`, `history/`, and prune's list of objects | Cost time, space or a chart | The same |

## Options

| | Verdict |
|---|---|
| Find entries by `get`, under a name that the ledger implies | Not built. Keys hold a random part so that each has one writer, and tombstones would need it too. |
| List through every endpoint | Kept, for small folders: the member that took a write saw enough drives to list it. It does nothing behind a load balancer. |
| Always wait out the lag | Only where nothing can vouch for the listing. Every nightly prune would pay 30 s. |
| **The ledger's head ends the sequence** | It rests on no clock, so prune is safe with a sound ledger however long a listing stays short. |

Readers used not to touch the ledger. Now they give it 3 s. Its head may be a snapshot that the store does not hold at all, if the
store is an earlier copy; a `get` of the manifest tells the two apart. Counting such a head would have let `--keep-last 1` forget
every snapshot that is really there, so `forget` refuses. It also lists a head again that only the ledger shows, before it drops any other.

A lost object looks like a late one. So that a restore with many lost packs does not wait 30 s for each, a process that has waited
in vain believes the store for the next ten minutes.

## What remains

- A stale ledger *and* a listing that stays short for longer than the lag: then nothing tells of the newest snapshot.
- A wrong password does not wait, so a password whose key alone is unlisted is refused meanwhile.
- If `forget` was killed between a tombstone and its entry, and the tombstone is unlisted, that snapshot counts as kept for a policy.
- All of this was tested with a store wrapper, and with a proxy in front of one MinIO. The real window was not struck again.
