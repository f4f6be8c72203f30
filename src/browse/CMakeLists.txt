sheaf_library(browse sheaf_catalog sheaf_fuse)
