pkg_check_modules(SOURCE REQUIRED IMPORTED_TARGET absl_strings)
sheaf_library(source sheaf_posix sheaf_exclude sheaf_simfs_client PkgConfig::SOURCE ${CMAKE_DL_LIBS})
