sheaf_test(upkeep sheaf_upkeep)
