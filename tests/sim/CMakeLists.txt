file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cpp$")
add_library(sheaf_sim STATIC ${sources})
target_link_libraries(sheaf_sim PUBLIC sheaf_test_support sheaf_runner)
target_compile_definitions(sheaf_sim PUBLIC SHEAF_FIXTURES="${CMAKE_SOURCE_DIR}/tests/fixtures")

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE sheaf_sim)

add_executable(sim_test sim_test.cpp)
target_link_libraries(sim_test PRIVATE GTest::gmock_main sheaf_sim)
# So many leave each long case a shard of its own.
add_shards(sim 24 2)
