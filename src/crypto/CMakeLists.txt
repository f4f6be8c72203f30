# Debian 12's only BLAKE3 for C is a few objects of LLVM's static support library. It has code for every processor.
find_library(LLVM_SUPPORT libLLVMSupport.a HINTS /usr/lib/llvm-19/lib REQUIRED)
find_path(BLAKE3_INCLUDE llvm-c/blake3.h HINTS /usr/include/llvm-c-19 REQUIRED)
sheaf_library(crypto sheaf_base ${LLVM_SUPPORT})
target_include_directories(sheaf_crypto SYSTEM PRIVATE ${BLAKE3_INCLUDE})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(sheaf_crypto PRIVATE IPSec_MB)
  target_compile_definitions(sheaf_crypto PRIVATE SHEAF_WIDE_CIPHER)
endif()
