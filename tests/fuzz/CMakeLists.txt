# Only in the build that `./dev fuzz` makes.
if(SHEAF_SANITIZE MATCHES fuzzer)
  set(fuzzers frame checkpoint catalog pack)
else()
  set(fuzzers "")
endif()

# The other builds still compile them, so that they keep up with the code and are linted.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fuzz_sources OBJECT ${sources})
target_link_libraries(fuzz_sources PRIVATE sheaf_engine sheaf_repository)

foreach(name ${fuzzers})
  add_executable(fuzz_${name} fuzz.cpp ${name}.cpp)
  target_link_libraries(fuzz_${name} PRIVATE sheaf_engine sheaf_repository)
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
endforeach()
