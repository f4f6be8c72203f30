sheaf_test(posix sheaf_target)

# The whole-system tests preload this into `sheaf`.
add_library(listing_faults MODULE preload/listing_faults.cpp)
set_target_properties(listing_faults PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
target_compile_options(listing_faults PRIVATE -fno-sanitize=all)
target_link_options(listing_faults PRIVATE -fno-sanitize=all)
add_dependencies(posix_test listing_faults)

# And they run it on, or under, these.
pkg_check_modules(MOCK_FUSE REQUIRED IMPORTED_TARGET fuse3)
add_executable(quirky_fs mocks/quirky_fs.cpp)
target_link_libraries(quirky_fs PRIVATE PkgConfig::MOCK_FUSE)
add_executable(without_call mocks/without_call.cpp)
add_dependencies(posix_test quirky_fs without_call)
