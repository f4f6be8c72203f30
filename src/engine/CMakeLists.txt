sheaf_library(engine sheaf_table sheaf_ledger)
