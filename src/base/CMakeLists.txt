sheaf_library(base Boost::context Threads::Threads PkgConfig::COMMON)
