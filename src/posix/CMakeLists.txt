pkg_check_modules(MOUNT REQUIRED IMPORTED_TARGET GLOBAL mount)
sheaf_library(posix sheaf_base PkgConfig::MOUNT)
