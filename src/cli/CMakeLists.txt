# Commands register themselves, so they are compiled into the program and not into a library.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(sheaf ${sources})
pkg_check_modules(TOML REQUIRED IMPORTED_TARGET tomlplusplus)
target_link_libraries(sheaf PRIVATE sheaf_runner sheaf_monitor PkgConfig::TOML)
