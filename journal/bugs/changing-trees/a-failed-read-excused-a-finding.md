# A read that failed excused a finding of `check`

**Found by** a new test, which damages a repository in one of twelve ways, and then fails each read and listing of a check in turn, in seven ways. Eight of the twelve could then pass.

| It passed if this failed | Cause | Now |
|---|---|---|
| A read of the sound half of a pair | A pair with neither half was left to whoever needs it, who had read it a moment before. | A problem, unless another has been told, or a listing shows that it was removed |
| A read of a table, a bundle or a hold's witness, made to rule out a prune or a release meanwhile | "Could not read" counted as "has been removed". | `Removals::hasGone` takes a read and a listing that agree. |
| The listing of one of two twin folders | The other served in its place. | A problem |
| A listing that is held against the ledger | Each error there was the ledger's, and so a warning. | The store's errors fail the check. |
| The last check's list of damaged packs | It was stored once, and an unreadable one counted as empty. | It has a twin. |

**Not changed.** If the ledger cannot be read, a lost newest snapshot does not show, since nothing else knows of it. The warning now says so. Failing instead would fail every check after a disaster.

**Cost.** A listing of a folder, where something is amiss already.

**Test.** `FailedReads.HideNoDamageFromACheck`.
