# Answers of S3 that were put in the wrong class

**Found.** Testers of stores and of the field, and a reader of MinIO's source. A restart in good order (499), a blank
200 to a completion, and one `SlowDown` within a deletion each ended a command. A full MinIO, and a server that wants
parts of one size, were tried for ever. Keys that expired at MinIO gave exit 1. A new address needed the right to
delete.

**Cause.** Only the status and the outermost error were judged, and only for objects.

**Fix.** One function judges every answer: a 200 without its result, or with a passing error inside, is sent again. 499
passes. `no space left on device` is a full store, whatever the status. Keys that have worked, or have a token, and are
no longer known have expired. Parts are cut to the size of the first. A marker that cannot be removed is left to prune.

**What did not work, and what is left.** A MinIO of several drives that is full may say only `SlowDownWrite`, as it does
without a quorum. The two are told apart by a small write: if those succeed for 30 s while large ones are refused, it
counts as full.

**Cost.** Most bytes of a bundle are copied once more in memory on their way to S3, and each open upload may hold one
part.

**Tests.** `tests/system/stores/test_s3_answers.py`.
