pkg_check_modules(ABSL REQUIRED IMPORTED_TARGET absl_cleanup)
sheaf_library(base Boost::context Threads::Threads PkgConfig::COMMON PkgConfig::ABSL)
