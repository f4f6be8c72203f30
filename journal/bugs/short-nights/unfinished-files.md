# A large file that took several nights was never saved

**Found by** a tester of short nights, a reviewer, and a tester of the core.

**How it showed.** A sparse file failed the audit on the night that read its last chunk, and began again. A file that was reported damaged began again each night.
Once the store had lost an unfinished chunk, every seal failed. One read error threw away all earlier nights' chunks.

**Cause.** Going on looked for a row at the start of each part, and a part could start within an earlier hole. The other three each voided the whole attempt, or
never looked at it.

**Fix.** One task goes through the rows that are there, asks the store for each, and has only the gaps read. If the file is reported damaged it reads
the chunks back, since the report does not say where. The seal drops a lost unfinished chunk. An attempt that an error spoils is carried to the next try and the next night.

**Cost.** A look at each earlier pack, each night. A damaged file reads back what it has so far.

**Tests.** `Unfinished.*` in `backup_test`, and `test_a_sparse_file_goes_on_between_its_holes`.
