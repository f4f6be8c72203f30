pkg_check_modules(SIMFS REQUIRED IMPORTED_TARGET fuse3 absl_btree absl_flat_hash_map absl_flat_hash_set)

file(GLOB client CONFIGURE_DEPENDS client/*.cpp)
file(GLOB commands CONFIGURE_DEPENDS cli/*.cpp)
file(GLOB_RECURSE rest CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM rest ${client} ${commands})

# Sheaf links the client alone, so it can't reach ground truth.
add_library(sheaf_simfs_client STATIC ${client})
target_link_libraries(sheaf_simfs_client PUBLIC sheaf_base)
add_library(sheaf_simfs STATIC ${rest})
target_link_libraries(sheaf_simfs PUBLIC sheaf_simfs_client sheaf_model sheaf_fuse PkgConfig::SIMFS)
add_executable(simfs ${commands})
target_link_libraries(simfs PRIVATE sheaf_simfs)
