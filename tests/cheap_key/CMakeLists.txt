add_executable(cheap_key main.cpp)
target_link_libraries(cheap_key PRIVATE sheaf_repository)
