sheaf_library(ledger sheaf_store)
