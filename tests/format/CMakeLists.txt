sheaf_test(format sheaf_format)
