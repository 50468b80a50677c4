find_package(spdlog REQUIRED)
find_package(PkgConfig REQUIRED)
# Its CMake package would also ask for the push client's libraries.
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
ranpool_library(ops ranpool::live ranpool::protocol spdlog::spdlog)
target_link_libraries(ranpool_ops PRIVATE PkgConfig::prometheus ranpool::nr_simd)
target_compile_definitions(ranpool_ops PRIVATE RANPOOL_VERSION="${PROJECT_VERSION}")

# Compiled in, so that a scrape configuration can always be written with its rules beside it.
set(rules ${PROJECT_SOURCE_DIR}/deploy/alerts.yml)
file(READ ${rules} text)
file(CONFIGURE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/alerts.inc CONTENT "R\"embedded(@text@)embedded\"" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${rules})
target_include_directories(ranpool_ops PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
