# `~/` and several lines in a configuration file

**Found by** a tester of the operator's tools. `to = "~/second"` made the copy in a directory named `~` below the working directory, with exit code 0. An `exclude` of several lines was one pattern, which matched nothing.

**Fix.** Both are refused with their line. Expanding `~` was rejected: a timer and an operator have different homes, and one file would then name two places. Shell commands in the file keep their `~`.
The first mend also refused `suffix = "~"`, and with it the nightly backup of that file; a tester of the fixes found that (`test_a_tilde_is_text_where_no_path_is_meant`).

**Test.** Two cases of `test_mistake_is_named_with_its_line` failed before.
