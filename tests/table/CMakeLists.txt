sheaf_test(table sheaf_engine)
