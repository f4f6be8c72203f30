sheaf_test(restore sheaf_restore sheaf_simfs sheaf_test_support)
target_sources(restore_test PRIVATE ../simfs/virtual_cluster.cpp)
