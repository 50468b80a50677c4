# The installed library: src/api with all that it uses in one archive, its headers, and `find_package(ranpool)`.
# All three are worked out from the sources, so a new dependency or header needs no line here.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(staged ${PROJECT_BINARY_DIR}/package)

# The headers in src/api and those that they include, with "ranpool/" put before every path, so that a
# user's own base/error.h cannot be mistaken for ours.
file(GLOB waiting CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/api/*.h)
set(headers)
while(waiting)
  list(POP_FRONT waiting header)
  if(header IN_LIST headers)
    continue()
  endif()
  list(APPEND headers ${header})
  set(source ${PROJECT_SOURCE_DIR}/src/${header})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  string(REGEX MATCHALL "#include \"[^\"]+" included "${text}")
  list(TRANSFORM included REPLACE "#include \"" "")
  list(APPEND waiting ${included})
  string(REPLACE "#include \"" "#include \"ranpool/" text "${text}")
  file(CONFIGURE OUTPUT ${staged}/include/ranpool/${header} CONTENT "@text@" @ONLY)
endwhile()

# A target from find_package is seen only in the folder that found it, so each folder notes its own.
get_property(waiting GLOBAL PROPERTY RANPOOL_NEEDS_du_client)
set(parts du_client)
set(RANPOOL_SYSTEM_LIBRARIES)
while(waiting)
  list(POP_FRONT waiting needed)
  if(NOT needed MATCHES "^ranpool::(.*)")
    list(APPEND RANPOOL_SYSTEM_LIBRARIES ${needed})
  elseif(NOT CMAKE_MATCH_1 IN_LIST parts)
    list(APPEND parts ${CMAKE_MATCH_1})
    get_property(more GLOBAL PROPERTY RANPOOL_NEEDS_${CMAKE_MATCH_1})
    list(APPEND waiting ${more})
  endif()
endwhile()
list(REMOVE_DUPLICATES RANPOOL_SYSTEM_LIBRARIES)

add_library(ranpool_archive STATIC)
set_target_properties(ranpool_archive PROPERTIES OUTPUT_NAME ranpool LINKER_LANGUAGE CXX
                                                 ARCHIVE_OUTPUT_DIRECTORY ${staged})
foreach(part IN LISTS parts)
  get_target_property(type ranpool_${part} TYPE)
  if(type STREQUAL "STATIC_LIBRARY")
    target_sources(ranpool_archive PRIVATE $<TARGET_OBJECTS:ranpool_${part}>)
  endif()
endforeach()

# What the examples link to when they are built here, for the compiler's warnings and for lint.
add_library(ranpool_as_installed INTERFACE)
add_library(ranpool::ranpool ALIAS ranpool_as_installed)
add_library(ranpool::du ALIAS ranpool_as_installed)
target_include_directories(ranpool_as_installed SYSTEM INTERFACE ${staged}/include)
target_link_libraries(ranpool_as_installed INTERFACE ranpool_archive ${RANPOOL_SYSTEM_LIBRARIES})

set(config_folder ${CMAKE_INSTALL_LIBDIR}/cmake/ranpool)
configure_package_config_file(cmake/ranpoolConfig.cmake.in ${staged}/ranpoolConfig.cmake
                              INSTALL_DESTINATION ${config_folder}
                              PATH_VARS CMAKE_INSTALL_LIBDIR CMAKE_INSTALL_INCLUDEDIR)
write_basic_package_version_file(${staged}/ranpoolConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS ranpool_archive)
install(DIRECTORY ${staged}/include/ranpool TYPE INCLUDE)
install(FILES ${staged}/ranpoolConfig.cmake ${staged}/ranpoolConfigVersion.cmake DESTINATION ${config_folder})
