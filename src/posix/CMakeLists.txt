sheaf_library(posix sheaf_base)
