pkg_check_modules(ARCHIVE REQUIRED IMPORTED_TARGET libarchive)
sheaf_library(browse sheaf_repository sheaf_engine sheaf_fuse PkgConfig::ARCHIVE)
