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

# These suites run on the virtual driver, in one thread, where TSan has nothing to find. It gets only their few
# sources that start threads or use the system's driver.
set(virtual_suites "^(backup|restore|sim)$")
set(mostly_virtual_suites "^(catchup|upkeep)$")
set(threaded_sources "/(churn_test|trial|check_test|upgrade_test)\\.cpp$")

# One test program from the folder's sources.
function(sheaf_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  if(SHEAF_SANITIZE STREQUAL "thread" AND name MATCHES "${mostly_virtual_suites}")
    list(FILTER sources INCLUDE REGEX "${threaded_sources}")
  endif()
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE GTest::gmock_main ${ARGN})
  if(name STREQUAL "backup")
    add_shards(${name} 32 3)
  elseif(name MATCHES "^(catchup|restore)$")
    add_shards(${name} 16 4)
  elseif(name STREQUAL "upkeep")
    add_shards(${name} 16 1)
  elseif(name MATCHES "^(engine|table|simfs)$")
    add_shards(${name} 4 2)
  else()
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

file(GLOB folders CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(folder ${folders})
  cmake_path(GET folder PARENT_PATH folder)
  cmake_path(GET folder FILENAME name)
  if(NOT (SHEAF_SANITIZE STREQUAL "thread" AND name MATCHES "${virtual_suites}"))
    add_subdirectory(${folder})
  endif()
endforeach()

# What the system tests run, so that they can start before the other tests are built. posix_test brings the mocks.
add_custom_target(system_programs)
add_dependencies(system_programs sheaf simfs cheap_key lockstep ledger_test posix_test store_test)
if(TARGET portable)
  add_dependencies(system_programs portable)
endif()
