sheaf_test(upkeep sheaf_upkeep)
target_compile_definitions(upkeep_test PRIVATE SHEAF_FIXTURES="${CMAKE_SOURCE_DIR}/tests/fixtures")
