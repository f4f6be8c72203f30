sheaf_library(exclude sheaf_base)
