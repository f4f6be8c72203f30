sheaf_test(runner sheaf_runner)
