sheaf_library(upkeep sheaf_backup sheaf_browse)
