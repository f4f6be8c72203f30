sheaf_test(crypto sheaf_table)
