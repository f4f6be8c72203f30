# Root's report went through another user's link

**Found by** a tester of access rights.

**How it showed.** The collector's directory belongs to the exporter's account, which had a link there named `sheaf.prom`. Root's `metrics --output` overwrote the
0600 file behind it, with exit 0. `report` did the same. A report that the operator had made 0600 was 0644 after the next run, and names entries in private homes.

**Cause.** `replaceFile` took every link for `/dev/stdout`, and made the new file by the umask alone. `dump --target` had its own, sound way.

**Fix.** `cli/output/output_file.cpp` writes all three. The path goes through `posix::followPath`. A replaced file keeps its owner, group, mode and ACL, and a new report is 0600.
Another user's pipe is replaced and not written to. Their file in a directory like `/tmp` hands down no rights, or anybody could be given the next report.

**A trap.** `followPath` cannot follow `/dev/stdout`, whose last link leads to no path. The names of a process's own descriptors are therefore known by their spelling.

**Cost.** A site that serves new reports to others must `chmod` them.

**Tests.** `tests/system/commands/test_output_files.py`.
