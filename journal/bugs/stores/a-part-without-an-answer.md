# A part that was sent twice left a hollow bundle, under `complete`

**Found by** a tester who set out to reproduce [what we had only inferred](a-repeated-part-deleted-the-first.md), on a real MinIO of four members. A relay between the members made one internal request late by a few seconds, and dropped nothing.
Two nights were `complete` and `check` passed, with 9 of 150 files gone. A `copy` exited with 0 and lacked 16 of 60. With two drives late in place of three, the part only lost its parity, and one replaced drive then cost 113 of 120 files. With delays drawn at random, 6 of 80 parts lay on three drives of four. Release 0.6.0 does the same.

**Cause.** MinIO begins each sending of a part by telling all drives to remove that part. If the client hangs up, it frees the upload's lock, but those removals go on. They can hit what a second sending has stored, before or after the completion has looked.
Sheaf sent a part again into the same upload in six ways: when a later request had overtaken it, after libcurl had found its connection closed, after any 5xx, after silence, after a command's 15 s, and when a caller repeated the call.

**Fix** (`Multipart` in `store/s3/upload.cpp`). An upload is never completed once a sending of a part has ended without the store's own answer. A part goes once, and again only after an S3 error document whose status is not 499, 502 or 504. That holds for every server, whatever it calls itself.

| Whose part | What follows |
|---|---|
| An object that is in memory | A new upload of the same key. The first two are also left when they are late, and later ones wait. |
| A backup's bundle | Its part waits when it is late. If it fails, the job goes back to its last checkpoint. After two such losses in a row, each pack is an object of its own for a minute, so that a bad link still gets work done. |
| A bundle of `copy`, `prune` or `check --repair` | Its task is run again. After two such losses in a row, the tasks that begin in the next minute write bundles of one part. A repair's has one part anyway. |

**What failed before.** Not to hedge parts on MinIO, and to read a byte of each doubled part after the completion. A balancer or a broken connection hangs up in Sheaf's place, the removal can come after that read, and a part without parity reads well. Both are gone, with the exception for AWS.

**What the fix broke.** At first only backups turned to small objects. A tester broke one large part in eight: `copy` had nothing done after 6.9 GiB, and `prune` likewise. Now all writers share `Wariness`. A task keeps its choice to its end, since a slow one would outlast the minute and lose its work again. The small bundles cost requests until a prune joins them.

**Not chosen.** To send the bytes again under a new part number, which would keep the other parts. S3 wants consecutive numbers where parts carry checksums, and it would rest on one more guess about MinIO.

**Cost.** A broken connection costs a job its work since the last checkpoint, and a copy up to 256 MiB, where it cost one part. On AWS a late part of a large bundle is waited for. Uploads that were given up take space until the next prune, or the store's own rule, drops them.

**Left.** A proxy that sends a part again by itself cannot be seen. [A later fix](a-balancer-sent-a-part-twice.md) finds its harm. What is hollow already is found by `check --read-data`, and the next night stores those files again. A part that only lacks parity reads well, so it needs MinIO's own healing.

**Tests.** `test_unanswered_parts.py`. Its seeded test draws, for each part of a backup and a copy, a lost answer, a late arrival, a balancer's answer or a refusal, and requires that no such upload is completed. It replaces the test that required the read after the completion. The contract tests begin an upload anew when its parts are lost, as the interface has always allowed. `test_upkeep_ends_on_a_link_that_breaks_in_every_large_bundle` is for `copy` and `prune`.

**A second reader** found no replacement much weaker than its original, and four gaps. Two are closed: the contract tests excused lost parts with no fault planted, and only backups met a breaking link. Two are open: no test is sure to strike a part of a pack table, or holds a pack's part back until it is late.
