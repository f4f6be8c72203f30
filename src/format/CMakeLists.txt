sheaf_library(format sheaf_table)
