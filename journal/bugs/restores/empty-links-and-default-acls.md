# Two small faults of restores

**Found by** a tester of the operator's tools.

| How it showed | The cause | The fix |
|---|---|---|
| Without `--overwrite`, an empty file that had been a hard link was replaced by one | An empty file with the right attributes was accepted before it was asked whether it is the same file | It is `kept` |
| A plain user lost `user.` xattrs below a default ACL without the owner's write bit | The staged file inherited that mode | It is opened to its owner when it is made |

**Tests.** `test_an_empty_file_that_is_no_link_any_more_is_kept` and `test_a_default_acl_that_shuts_the_owner_out_costs_no_xattr`.
