file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cpp$")
add_library(sheaf_sim STATIC ${sources})
target_link_libraries(sheaf_sim PUBLIC sheaf_engine sheaf_repository)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE sheaf_sim)
