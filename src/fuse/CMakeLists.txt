pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3>=3.14)
sheaf_library(fuse sheaf_base PkgConfig::FUSE)
