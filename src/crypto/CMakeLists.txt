sheaf_library(crypto sheaf_base)
