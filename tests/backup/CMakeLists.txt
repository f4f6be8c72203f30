sheaf_test(backup sheaf_test_support)
