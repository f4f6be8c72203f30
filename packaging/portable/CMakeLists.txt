# The tarball and the RPM: the objects of this build, linked again for glibc 2.28 (journal/portable-package.md).
# SHEAF_PORTABLE holds conda-forge's `libraries` for that glibc, and the `packages` that they came in.
set(conda ${SHEAF_PORTABLE}/libraries)
file(GLOB gcc ${conda}/lib/gcc/*/*)

# Debian's own go into the programs. Those that have no archive, or that face the network, lie beside them.
file(GLOB abseil /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libabsl_*.a)
set(archives boost_context fuse3 IPSec_MB pugixml xxhash zstd)
list(TRANSFORM archives REPLACE ".+" /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/lib\\0.a)
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libatomic.a OUTPUT_VARIABLE atomic
                OUTPUT_STRIP_TRAILING_WHITESPACE)
set(bundled crypto curl mount stdc++)
list(TRANSFORM bundled REPLACE ".+" ${conda}/lib/lib\\0.so)
set(debian_packages libabsl-dev libboost1.81-dev libcli11-dev libfmt-dev libfuse3-dev libipsec-mb-dev libpugixml-dev
                    libtomlplusplus-dev libxxhash-dev libzstd-dev llvm-19-dev nlohmann-json3-dev)

add_library(portable_support STATIC header_libraries.cpp old_glibc.cpp)
# It stands in for shared libraries of the .deb, and only for the programs' own code.
set_target_properties(portable_support PROPERTIES INTERPROCEDURAL_OPTIMIZATION OFF CXX_VISIBILITY_PRESET hidden)
set(own_libraries ${SHEAF_FOLDERS} simfs_client)
list(TRANSFORM own_libraries PREPEND sheaf_)

foreach(program sheaf simfs)
  set(portable portable_${program})
  add_executable(${portable} $<TARGET_OBJECTS:${program}>)
  # As files, since a target would bring along Debian's shared libraries.
  foreach(library ${own_libraries})
    if(TARGET ${library})
      target_link_libraries(${portable} PRIVATE $<TARGET_FILE:${library}>)
    endif()
  endforeach()
  target_link_libraries(${portable} PRIVATE portable_support ${archives} ${abseil} ${atomic} ${LLVM_SUPPORT} ${bundled}
                                            pthread dl rt)
  # An RPATH, unlike a RUNPATH, comes before the LD_LIBRARY_PATH of whatever other modules are loaded.
  target_link_options(${portable} PRIVATE --sysroot=${conda}/x86_64-conda-linux-gnu/sysroot --gcc-install-dir=${gcc}
                      -nostdlib++ -L${conda}/lib LINKER:--as-needed,--gc-sections,--exclude-libs=libzstd.a,--disable-new-dtags)
  set_target_properties(${portable} PROPERTIES OUTPUT_NAME ${program} INSTALL_RPATH $ORIGIN/../lib/sheaf
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  install(TARGETS ${portable} COMPONENT portable EXCLUDE_FROM_ALL)
endforeach()

install(CODE "
  set(program \"$<TARGET_FILE:portable_sheaf>\")
  set(tools \"${SHEAF_PORTABLE}\")
  set(strip \"${CMAKE_STRIP}\")
  set(debian_packages ${debian_packages})"
  SCRIPT bundle.cmake COMPONENT portable EXCLUDE_FROM_ALL)
install(PROGRAMS install-units.sh DESTINATION lib/systemd RENAME install-units COMPONENT tarball EXCLUDE_FROM_ALL)

set(tarball ${CMAKE_BINARY_DIR}/sheaf-${PROJECT_VERSION}-linux-x86_64.tar.gz)
set(rpm ${CMAKE_BINARY_DIR}/sheaf-${PROJECT_VERSION}-1.x86_64.rpm)
file(GLOB_RECURSE shipped CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/packaging/* ${CMAKE_SOURCE_DIR}/docs/*)
add_custom_command(OUTPUT ${tarball} ${rpm} WORKING_DIRECTORY ${CMAKE_BINARY_DIR}
                   COMMAND ${CMAKE_CPACK_COMMAND} -G "TGZ$<SEMICOLON>RPM"
                           -D CPACK_PROJECT_CONFIG_FILE=${CMAKE_CURRENT_SOURCE_DIR}/cpack.cmake VERBATIM
                   DEPENDS portable_sheaf portable_simfs ${shipped} ../../README.md ../../CHANGELOG.md ../../LICENSE)
add_custom_target(portable ALL DEPENDS ${tarball} ${rpm})
