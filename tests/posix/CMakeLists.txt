sheaf_test(posix sheaf_target)

# The whole-system tests preload these into `sheaf`.
foreach(name listing_faults lost_writes stale_handles as_lustre as_parallel_fs old_ctimes other_machine)
  add_library(${name} MODULE preload/${name}.cpp)
  set_target_properties(${name} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
  target_compile_options(${name} PRIVATE -fno-sanitize=all)
  target_link_options(${name} PRIVATE -fno-sanitize=all)
  add_dependencies(posix_test ${name})
endforeach()

# And they run it on, or under, these.
pkg_check_modules(MOCK_FUSE REQUIRED IMPORTED_TARGET fuse3)
add_executable(quirky_fs mocks/quirky_fs.cpp)
target_link_libraries(quirky_fs PRIVATE PkgConfig::MOCK_FUSE)
add_executable(without_call mocks/without_call.cpp)
add_executable(as_rhel8 mocks/as_rhel8.cpp)
add_dependencies(posix_test as_rhel8 quirky_fs without_call)

# The roofline of a mounted source. The tests that count requests make their trees with it.
add_executable(bare ${CMAKE_SOURCE_DIR}/bench/bare.cpp)
target_link_libraries(bare PRIVATE PkgConfig::COMMON Threads::Threads)
add_dependencies(posix_test bare)
