sheaf_library(source sheaf_base $<TARGET_NAME_IF_EXISTS:sheaf_simfs>)
