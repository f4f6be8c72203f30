# Hard links came back as separate files, with no remark

**Found by** a tester of restores, and its fuzzer.

**Cause.** A restore in order, or of chosen paths, links a file to a name that it finds in the target. It looked at only the first 16 other names, at none if the file had over 1,024 selected ones, and
at none if a selected name merely looked like the file. That one was then replaced by a copy of its own. It also believed the link count of a version that an earlier night had left.

**Fix.** It looks at up to 16,384 other names, and remarks if there are more. It takes the one whose attributes are nearest to the saved ones. Of two that are right but are different files, the unselected one stays, since the
restore may not replace that. Keeping the earlier waves' table of linked files was the other choice, but it helps neither a lost scratch nor two restores with `--path`.

The tester's fault harness then showed the same for a plain user, who can read no file of mode 000 and enter no such directory. A closed file that this restore has made now counts as whole, since it was synced before it got its name.
A name that cannot be looked at gives the remark.

A source that is known by its paths saves each name as a file of its own. A restore now calls each such file `inexact`, by its saved link count. Joining them in the backup, by number, attributes and
bytes, was not built.

**Cost.** A lookup for each other name, until one is right.

**Tests.** `test_inode_numbers_of_an_unknown_filesystem_are_not_believed`, `RestoreInto.PathsInOrderShareTheirFilesHoweverManyNamesThoseHave` and `RestoreOver.PathsInOrderStillShareAFileThatIsReplaced`; `test_a_plain_user_restores_in_order_whatever_the_permissions`.
