sheaf_test(crypto sheaf_table)

# For bench/large.py.
add_executable(bare_large ${CMAKE_SOURCE_DIR}/bench/bare_large.cpp)
target_link_libraries(bare_large PRIVATE sheaf_crypto)
add_executable(sink ${CMAKE_SOURCE_DIR}/bench/sink.cpp)
target_link_libraries(sink PRIVATE sheaf_base)
