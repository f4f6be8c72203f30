# The target `tidy` runs clang-tidy on each source that has changed since it last passed, or whose headers, checks or
# flags have.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR} src/*.cpp tests/*.cpp bench/*.cpp
     packaging/*.cpp)
file(GLOB_RECURSE settings src/CMakeLists.txt tests/CMakeLists.txt packaging/CMakeLists.txt)
find_program(tidy_program ${SHEAF_TIDY} REQUIRED NO_CACHE)
list(APPEND settings ${CMAKE_SOURCE_DIR}/CMakeLists.txt ${CMAKE_SOURCE_DIR}/.clang-tidy ${tidy_program})

foreach(source ${sources})
  set(stamp ${CMAKE_BINARY_DIR}/tidy/${source}.passed)
  cmake_path(GET stamp PARENT_PATH folder)
  file(MAKE_DIRECTORY ${folder})
  # clang-tidy drops the options that begin with -M, so the preprocessor is asked for the headers directly.
  add_custom_command(OUTPUT ${stamp} DEPENDS ${source} ${settings} DEPFILE ${stamp}.d COMMENT "Linting ${source}" VERBATIM
                     COMMAND ${tidy_program} -p . --quiet ${CMAKE_SOURCE_DIR}/${source}
                             --extra-arg=-Wp,-dependency-file,${stamp}.d,-MT,${stamp},-sys-header-deps
                     COMMAND ${CMAKE_COMMAND} -E touch ${stamp})
  list(APPEND stamps ${stamp})
endforeach()
add_custom_target(tidy DEPENDS ${stamps})
