# A second completion, or an abort, freed a bundle's bytes

**Found by** a tester who held Sheaf against the sources of the services that it uses, and another who rebuilt other programs' public mishaps.

**How it showed.** One of two SeaweedFS gateways waited 5 s for its filer, or died, just after it had made a bundle. The night was `complete` and `check` passed.
After the server's vacuum, 50 of 50 files were gone, though the bundle kept its name and size. A `prune` with nothing forgotten did the same after one broken connection.

**Cause.** SeaweedFS 4.18 makes the object from the parts' own chunks, and then removes the upload's record. If that record is still there, a second completion or an abort
removes it with its chunks (`weed/s3api/filer_multipart.go`). Sheaf sent completions through the loop that repeats everything, since
[MinIO needs no more than one upload for a key](one-version-of-a-key.md). libcurl also sends again by itself when a kept connection closes without an answer.
`prune` aborted every listed upload of an ended run, and `erase` even those of another source's running backup.

**Fix.** A completion reaches the store at most once.

- `HttpRequest::once` stops the repeats. libcurl's own is stopped by the callback that it calls before each sending, which also tells whether anything has left.
- It is sent again only if it never left, or the store declined it outright (`SlowDown`, 408, 429).
- After any other failure the writer looks for the object, for 1.5 s. If it is not there, a run's key is spent. A fixed key gets a new upload, whose chunks are its own.
  Where a repair writes over an object, the look compares bytes, since the size proves nothing.
- The completion goes to the endpoint that took the last part, which has just shown that it is well. It is not given up because a later one has overtaken it.

An upload is aborted only if it has no parts, or if a read, a listing and the list of versions all lack its key. No upload of an open run is.
At first `erase` still aborted those whose folder names no run. A tester saw that a prune's and a copy's are of that kind, and that the look for the object cannot see a completion on its way.

| Option | Why not |
|---|---|
| Repeat only at servers whose `Server` header is known to be safe | A balancer can give any header, and the next server with this habit would not be on the list. |
| Repeat as before, and spend the key afterwards | It leaves hollow objects under sound names, and a store that loses every first answer never gets a checkpoint. |
| A new connection for each completion, against libcurl's repeat | A TLS handshake for each small object. |
| Repeat after `InternalError`, since the server has finished | The gateway also says that when its filer made the entry and the answer was lost. |
| Leave every upload whose key exists | A beginning whose answer is lost leaves an empty upload beside the real one. An old test caught that they would stay for good. |

**Cost.** A completion that fails without a clear refusal, and has not landed, now costs a job its work since the last checkpoint. It used to cost one request.
With `503 ServiceUnavailable` to a fifth of all requests, two small backups took 37 and 49 s, against 4 and 3 s with 0.5.0 (one run each, on a busy machine).
A fixed key that is uploaded twice while a member of MinIO crashes could meet the older fault; the keys that matter have twins. `prune` makes three or four more requests for each upload that it aborts.

**Left.** A proxy that repeats a POST by itself, and a lifecycle rule or `s3.clean.uploads` on the server, are beyond a client's reach. The manual warns of the second.

**Tests.** `tests/system/stores/test_completions.py`.
