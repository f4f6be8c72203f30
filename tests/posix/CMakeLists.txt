sheaf_test(posix sheaf_target)

# The whole-system tests preload this into `sheaf`.
add_library(listing_faults MODULE preload/listing_faults.cpp)
set_target_properties(listing_faults PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
target_compile_options(listing_faults PRIVATE -fno-sanitize=all)
target_link_options(listing_faults PRIVATE -fno-sanitize=all)
add_dependencies(posix_test listing_faults)
