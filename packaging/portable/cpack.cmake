# How the tarball and the RPM differ from the .deb. CPack reads this once for each.
list(GET CPACK_INSTALL_CMAKE_PROJECTS 0 build)
set(CPACK_INSTALL_CMAKE_PROJECTS "${build};sheaf;common;/" "${build};sheaf;portable;/")
if(CPACK_GENERATOR STREQUAL TGZ)
  list(APPEND CPACK_INSTALL_CMAKE_PROJECTS "${build};sheaf;tarball;/")
endif()
set(CPACK_PACKAGE_FILE_NAME sheaf-${CPACK_PACKAGE_VERSION}-linux-x86_64)

set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_DESCRIPTION "${CPACK_PACKAGE_DESCRIPTION}")
set(CPACK_RPM_PACKAGE_VENDOR "${CPACK_PACKAGE_CONTACT}")
set(CPACK_RPM_PACKAGE_GROUP Applications/Archiving)
set(CPACK_RPM_PACKAGE_LICENSE Apache-2.0)
# The bundled libraries must not stand in for the system's.
set(CPACK_RPM_PACKAGE_AUTOREQPROV no)
set(CPACK_RPM_PACKAGE_REQUIRES "libc.so.6(GLIBC_2.28)(64bit)")
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION /usr/lib/systemd /usr/lib/systemd/system /usr/share/man
    /usr/share/man/man1 /usr/share/bash-completion /usr/share/bash-completion/completions)
# In FIPS mode, rpm refuses digests weaker than SHA-256.
set(CPACK_RPM_SPEC_MORE_DEFINE "%define _binary_filedigest_algorithm 8
%define _binary_payload w6.gzdio
%define _build_id_links none
%define __os_install_post %{nil}
Recommends: fuse3")
