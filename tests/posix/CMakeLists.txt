sheaf_test(posix sheaf_source)
