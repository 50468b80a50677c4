# `cmake --install` and, through `cpack`, a Debian package.

include(GNUInstallDirs)
install(TARGETS ranpool)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/ranpool)
install(DIRECTORY docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "ranpool")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Cloud-RAN baseband pool, with the rig that tests it")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Shared servers decode and encode 5G NR code blocks against a deadline.")
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
