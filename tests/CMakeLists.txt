find_package(GTest REQUIRED)
include_directories(.)

# One test program from the folder's sources.
function(sheaf_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE GTest::gmock_main ${ARGN})
  if(NOT name MATCHES "^(backup|catchup|sim|upkeep)$")
    add_test(NAME ${name} COMMAND ${name}_test)
    return()
  endif()
  # Under a sanitizer these take many minutes in one process.
  foreach(shard RANGE 4)
    add_test(NAME ${name}.${shard} COMMAND ${name}_test)
    set_tests_properties(${name}.${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=5;GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

file(GLOB folders CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(folder ${folders})
  cmake_path(GET folder PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
