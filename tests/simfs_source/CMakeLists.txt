sheaf_test(simfs_source sheaf_target sheaf_simfs)
target_sources(simfs_source_test PRIVATE ../simfs/virtual_cluster.cpp)
