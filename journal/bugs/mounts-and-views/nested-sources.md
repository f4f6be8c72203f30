# One old backup of a subdirectory shadowed the nightly source

**Found by** a tester of field use. Somebody had once backed up `/home/ann`. From then on `dump latest /home/ann/README` gave that day's
bytes, and the manual's `restore latest /home --path /home/ann/README --overwrite if-changed` wrote them over `/home/README`.

**Cause.** An absolute path chose the innermost source that held it, however old, and overruled the configuration. Having chosen, it also
waived the guard on overwriting.

**Fix**, in `cli/arguments/snapshot_choice.cpp`. Of the sources that hold the path, the configured ones come first. If several remain, each gives its
`latest`, or its snapshot of the date, and the newest that has the path wins; the command says so. Several count as doubt, which stops an
overwrite. `versions` and `find --all` search them all.

**A trap.** "The newest that has the path" alone is wrong for the sources `/` and `/home`: the outer one has `/home` as an empty mount point,
and may be newer. So a mount that was not crossed ranks below a saved entry. The first fix stopped there, and a tester of it showed two more ways:
the outer source keeps for ever what a later mount hides, and it has an empty directory where it excludes the entries. Those rank lower too. And
among configured sources the innermost comes before the newest, since their order within one night means nothing. The second fix said that
without "within one night", and the same tester showed an inner source that had failed for a month overwriting a live file.

Even when only one of two sources has the path there is doubt, since the target stands for the source's root, and the user may have meant the other.

**Tests:** the last four of `tests/system/commands/test_naming_sources.py`.
