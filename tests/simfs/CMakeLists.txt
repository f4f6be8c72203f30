sheaf_test(simfs sheaf_simfs)
