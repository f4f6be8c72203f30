pkg_check_modules(ARCHIVE REQUIRED IMPORTED_TARGET libarchive)
sheaf_library(browse sheaf_catalog sheaf_fuse PkgConfig::ARCHIVE)
