pkg_check_modules(REPOSITORY REQUIRED IMPORTED_TARGET GLOBAL mount)
sheaf_library(repository sheaf_format sheaf_ledger PkgConfig::REPOSITORY)
