sheaf_test(store sheaf_store)
