# Commands register themselves, so they are compiled into the program and not into a library.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(sheaf ${sources})
foreach(library repository engine source fuse browse backup restore upkeep)
  if(TARGET sheaf_${library})
    target_link_libraries(sheaf PRIVATE sheaf_${library})
  endif()
endforeach()
