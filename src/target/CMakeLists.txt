sheaf_library(target sheaf_source)
