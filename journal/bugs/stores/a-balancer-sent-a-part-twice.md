# A balancer sent a part twice, and the night was `complete`

**Found by** the tester of [the rule on unanswered parts](a-part-without-an-answer.md). A balancer whose connection to a member of MinIO broke sent the part again by itself. Sheaf got only good answers, and 9 of 100 files were gone.

**Cause.** The same late removal as there, set off by a sending that no client can see.

**A wrong belief.** We had written that reading back is no cure, since the removal can come later. MinIO's source says otherwise (`cmd/erasure-multipart.go`). The removal names the part by its path within the upload, and the completion renames that folder into the bucket on each drive, and waits for all of them. After its answer there is nothing left to hit.

**Fix** (`store/s3/hollow_objects.h`). After the completion of a bundle, the writer reads two bytes across every other seam, which proves two parts with one request. If that fails three times while the store serves the config, the bundle is removed, and counts as a dropped upload: the work is done again under a new key. All other objects that a snapshot needs have twins.

- MinIO is known by the form of its upload ids. A balancer may change the `Server` header, and cannot change those.
- A MinIO of one drive is spared. It removes a part itself, under the upload's lock. Each writing process asks once for the write quorum, and any answer but 1 means that it reads.

| Not chosen | Why |
|---|---|
| Read only behind a balancer | A balancer need not show. |
| Read only the parts that took long | A connection can break at once. |
| Read on every store | A gateway to tape would recall, and no other server is known to remove a part late. |
| Count only MinIO's own errors as a missing part | It was the first form. MinIO breaks its answer off, a buffering proxy makes a closed connection of that, and the job waited for the store for ever. |

**Cost.** On a MinIO of several drives, one small read for each 16 MiB of contents, at least one for each bundle, and one round trip before a checkpoint. Where a request costs as much as a megabyte, that is 6% of the store's time for contents. It was counted, and not timed.

**Left.** A part that the removal took from only some drives reads well, and lacks parity until MinIO heals it.

**Tests.** `test_a_part_that_a_balancer_has_sent_twice_costs_no_file`, for the first, a middle and the last part, and for `copy`. The next test counts the reads. On a real cluster of four members, with the removal delayed at three and a proxy that repeats, the build before lost 9 of 100 files, and this one none (one run each).
