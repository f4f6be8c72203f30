# Small faults around erasing, extracts and `~lost`

Most were suspected in a review and had no test. Each was first seen in a test that failed.

| Fault | Cause | Mend |
|---|---|---|
| A `forget` that an erasure and a prune overtook dropped the last snapshot of a filesystem | Its guards took a manifest that had gone for a forgotten one. A fault of its own for that would not cover the projects' rows, whose loss looks like damage. | It decides again if a snapshot that it went by has a later edition, or is forgotten. The first mend had only the editions, and so left the same loss beside a night and a second `forget`. |
| A check that an erasure and a prune overtook had the next night drop its base | It excused a snapshot that had been forgotten meanwhile, but not one with a later edition. Nor did a drill. | `Superseded` answers for both. The check then goes on to the new editions, and `simulate erasures` runs one beside the erasure. |
| An erased home's name stayed in the store | A run knows its mount by a few paths, which the erasure cleared in the ledger. But parameters over 16 KiB, as with a thousand exclude patterns, lie in an object. | That object is written anew |
| A copy took back what it had erased with `--everywhere` | Its origin had erased the same path with `--keep-elsewhere`, and only the paths were compared | The origin's erasure must be as wide |
| A restore that an erasure overtook failed on every repetition | It resumed with the old edition | A later edition starts it anew, with the same snapshot and beginning |
| Prune kept the manifests of an extract that was given up | They lie under the extracts' ids, of which the ledger knows nothing. So they looked like snapshots that an old ledger has missed, and two of them stopped every prune. | They are stored once the run is decided, as a pull's are |
| A command failed on a copy during its first pull | That makes the copy anew, with another id and key, while the password is tried | Opening starts again if the id has changed |
| `verify` never drew from `~lost`; `restore --path` and `versions` said that there was no such path | They did not load it | They do |

**Not chosen for the extract:** letting prune delete any unlisted extract while no such run is open. That is absence as proof, which an old ledger beside a short listing would defeat.
Storing manifests in the conclusion has a trap of its own, which pulls had too. Two leads each store one, and the slower could list its own after prune had removed that. The entry now names the head's.

**A command that had already opened the empty copy** still failed when the first pull replaced it. The new id is what keeps such a command from writing under the old key, so it stays. It now keeps the first 8 digits of the old one, which tells it from another repository that was mounted there. A command that fails looks for that, and starts again once. That costs each failed command one listing, for at most 2 s. Test: `test_a_command_that_the_first_pull_overtakes_starts_again`.

**Left.** A copy that knows more of a file's former names than its origin erases more by the same command. The next pull is then refused if that thinned a pack, and otherwise brings the file as the origin has it now. The receipt says so.
