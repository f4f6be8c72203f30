include(GNUInstallDirs)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME common)  # to all three packages

set(manual ${CMAKE_CURRENT_BINARY_DIR}/sheaf.1.gz)
set(completion ${CMAKE_CURRENT_BINARY_DIR}/sheaf.bash)
install(CODE "
  execute_process(COMMAND \"$<TARGET_FILE:sheaf>\" generate man COMMAND gzip -9n OUTPUT_FILE \"${manual}\"
                  COMMAND_ERROR_IS_FATAL ANY)
  execute_process(COMMAND \"$<TARGET_FILE:sheaf>\" generate bash OUTPUT_FILE \"${completion}\"
                  COMMAND_ERROR_IS_FATAL ANY)")

install(TARGETS sheaf simfs COMPONENT native)
install(FILES ${manual} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${completion} DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME sheaf)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY examples ../docs TYPE DOC USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC)
install(FILES ../LICENSE TYPE DOC RENAME copyright)

set(SHEAF_PORTABLE "" CACHE PATH "Where ./dev has put what the tarball and the RPM need")
if(EXISTS "${SHEAF_PORTABLE}/libraries")
  add_subdirectory(portable)
endif()

set(CPACK_PACKAGE_CONTACT "The Sheaf maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "backup for parallel filesystems of a billion files")
set(CPACK_PACKAGE_DESCRIPTION "Sheaf backs up a live filesystem with many jobs, on one machine or many,
into one compressed and encrypted repository on a directory or S3.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "fuse3, ca-certificates")
include(CPack)
