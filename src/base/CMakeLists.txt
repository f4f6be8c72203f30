pkg_check_modules(ABSL REQUIRED IMPORTED_TARGET absl_cleanup absl_strings)
sheaf_library(base Boost::context Threads::Threads PkgConfig::COMMON PkgConfig::ABSL)
# For std::string::resize_and_overwrite().
set_source_files_properties(buffer.cpp PROPERTIES COMPILE_OPTIONS -std=c++23 SKIP_PRECOMPILE_HEADERS ON)
