# The `clock` fixture of the whole-system tests. See tests/system/event_clock.py.
add_library(event_clock MODULE preload.cpp)
set_target_properties(event_clock PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_executable(clock_keeper keeper.cpp)
foreach(target event_clock clock_keeper)
  target_compile_options(${target} PRIVATE -fno-sanitize=all)
  target_link_options(${target} PRIVATE -fno-sanitize=all)
  # Every build for the whole-system tests names that program.
  add_dependencies(cheap_key ${target})
endforeach()
