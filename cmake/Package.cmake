# `cmake --install` and, through `cpack`, a Debian package.

install(TARGETS ranpool)
# The program looks for them at this place, relative to itself, and in a build folder beside itself.
install(DIRECTORY scenarios examples DESTINATION share/ranpool)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/scenarios ${PROJECT_BINARY_DIR}/scenarios SYMBOLIC)
install(FILES deploy/alerts.yml deploy/dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/ranpool)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system)
install(FILES deploy/sysusers.conf DESTINATION lib/sysusers.d RENAME ranpool.conf)
install(FILES deploy/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-ranpool.conf)
# As in the repository, so that the links between them work.
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES deploy/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "ranpool")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Cloud-RAN baseband pool, with the rig that tests it")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Shared servers decode and encode 5G NR code blocks against a deadline.")
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/postinst ${PROJECT_SOURCE_DIR}/deploy/prerm)
# What linking against the library takes.
file(STRINGS scripts/packages.txt packages REGEX "-dev( |$)")
list(TRANSFORM packages REPLACE " .*" "")
list(FILTER packages EXCLUDE REGEX "cli11|nlohmann|xxhash")
if(RANPOOL_DPDK)
  list(APPEND packages libdpdk-dev)
endif()
list(JOIN packages ", " CPACK_DEBIAN_PACKAGE_RECOMMENDS)
include(CPack)
