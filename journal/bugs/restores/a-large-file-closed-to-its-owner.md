# A plain user's restore did not know its own large file

**Found by** a tester of the operator's tools.

**How it showed.** A restore in order split a large linked file that its owner may not read, with exit 0, or called the file that it had just made `kept`.

**The cause.** Such a file cannot be read back. Only for a small one did "this restore has just closed it" count as equal.

**The fix.** The rule also applies to the result of a large file's comparison.

**Test.** `test_a_plain_user_restores_in_order_whatever_the_permissions`, with 5 MiB.
