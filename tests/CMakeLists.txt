find_package(GTest REQUIRED)
include_directories(.)

# Runs a test program as several tests, each with its share of the cases. Under a sanitizer some take many minutes in
# one process. Those of a higher cost begin first. They yield to any build beside them, whose tests are still to come.
function(add_shards name count cost)
  math(EXPR last "${count} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}.${shard} COMMAND nice -n 8 $<TARGET_FILE:${name}_test>)
    set_tests_properties(${name}.${shard} PROPERTIES COST ${cost}
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

# One test program from the folder's sources.
function(sheaf_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE GTest::gmock_main ${ARGN})
  if(name STREQUAL "backup")
    add_shards(${name} 32 3)
  elseif(name MATCHES "^(catchup|restore|upkeep)$")
    add_shards(${name} 16 1)
  else()
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

file(GLOB folders CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(folder ${folders})
  cmake_path(GET folder PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
