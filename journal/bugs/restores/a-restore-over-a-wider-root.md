# A snapshot of a narrower root was put over the wider one

**Found by** a tester of the operator's tools. A source had been `/data/ann`, and was now `/data`. `restore DATE /data --path /data/ann/README --overwrite if-changed` replaced `/data/README`, and exited 0.

**Cause.** TARGET stands for the snapshot's root, and a date does not show that this was another.

**Fix** (`checkRoot` in `cli/commands/restore.cpp`). If TARGET is a wider or narrower root of the same source, an overwrite or an absolute path is refused, with the form that is right. A source that has only moved is not concerned.
Shifting the files by itself would give TARGET two meanings.

**Test.** `test_a_snapshot_is_not_put_over_a_wider_or_narrower_root` failed before.
