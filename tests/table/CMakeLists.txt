sheaf_test(table sheaf_engine)

add_executable(rows_bench ${CMAKE_SOURCE_DIR}/bench/rows.cpp)
target_link_libraries(rows_bench PRIVATE sheaf_repository)
