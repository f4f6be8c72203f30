pkg_check_modules(S3 REQUIRED IMPORTED_TARGET GLOBAL absl_time libcurl>=7.87 pugixml)
sheaf_library(store sheaf_base PkgConfig::S3)
