# The seeded test of mounts preloads this into `sheaf`.
add_library(lockstep MODULE lockstep.cpp)
set_target_properties(lockstep PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
target_compile_options(lockstep PRIVATE -fno-sanitize=all)
target_link_options(lockstep PRIVATE -fno-sanitize=all)
