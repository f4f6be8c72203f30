pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET absl_strings prometheus-cpp-core prometheus-cpp-pull)
sheaf_library(monitor sheaf_backup sheaf_browse sheaf_upkeep PkgConfig::PROMETHEUS)
