# Holds a run of a whole-system test at a checkpoint. See tests/system/checkpoint_gate.py.
add_library(checkpoint_gate MODULE preload.cpp)
set_target_properties(checkpoint_gate PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
target_compile_options(checkpoint_gate PRIVATE -fno-sanitize=all)
target_link_options(checkpoint_gate PRIVATE -fno-sanitize=all)
# Every build for the whole-system tests names that program.
add_dependencies(cheap_key checkpoint_gate)
