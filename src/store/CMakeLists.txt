sheaf_library(store sheaf_base)
