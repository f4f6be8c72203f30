sheaf_test(ledger sheaf_ledger)
