pkg_check_modules(S3 REQUIRED IMPORTED_TARGET GLOBAL libcurl pugixml)
sheaf_library(store sheaf_base PkgConfig::S3)
