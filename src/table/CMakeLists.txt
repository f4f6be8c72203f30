sheaf_library(table sheaf_crypto sheaf_store)
