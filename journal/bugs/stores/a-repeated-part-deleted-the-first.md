# A part that was sent again lost its object

The mend below was not enough, and [another](a-part-without-an-answer.md) has replaced it.

**Found by** [the second full run of a week at full size](../../a-week-at-full-size.md#the-second-full-run-failed). MinIO had confirmed a segment of 8 MB, and then could not read it. All four drives had its metadata, and one had its part.
That was one of about 24,000 objects with parts on disk. No fault had been made in the store, which was at its limit. The run stopped, since it needed the segment. A bundle would not have been read, so the snapshot would have been `complete`, and only `check --read-data` would have told.

**Cause, inferred.** A [late part](../../late-requests.md#what-may-go-twice) was sent again, and its first connection closed. We had read that MinIO renames a part into place under a lock. But its newer `renamePart` first deletes the part that is there, on all drives, and deletes again if the rename fails, as it does when the client has gone.
So the copy that was given up can delete the good one, and we take it that this can land between the completion's check and its rename.

With four members of RELEASE.2025-01-20, a script stored a part, sent it again, and completed the upload meanwhile:

| The second copy's connection | Sound | The completion found no part | Confirmed and lost |
|---|---|---|---|
| Is closed at a random time | 260 | 13 | 0 |
| Stays open | 86 | 0 | 0 |

So the deletion is shown, and the silent loss is not. Nothing records whether that segment's part had gone twice.

**Fix.** A late part waits on MinIO, as it did in 0.6.0. Only AWS gets one twice. The figures for late requests were measured before this.

**The same race by other ways.** A part is still sent again after its connection has failed, or after seconds of silence while others get through, as in 0.6.0. The same race is then possible.
We tried to drop every such upload ("Try never to complete an upload whose part may yet arrive"). A store that is only slow then costs a job its bundle, and one lost answer fails an upload. Two tests forbid those, and its own new test passed only for bundles, so it was removed.

**So such a part is verified.** After the completion, which no late copy can touch any more, Sheaf reads the first byte of each part that went twice without an answer. If that fails, the upload counts as dropped. A store that is only slow pays one small read. The first form missed the commonest way: libcurl repeats a request by itself when a kept connection closes. It also left the spoilt root of a pack table, which readers find by a listing, so that is removed.

`test_no_snapshot_uses_an_object_that_a_repeated_part_has_spoilt` plays the loss with a proxy. It has not been seen on a real cluster since, nor sought there. A part that is left on just enough drives passes this check, and has no redundancy until MinIO heals it.
