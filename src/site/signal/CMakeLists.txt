find_package(PkgConfig REQUIRED)
pkg_check_modules(fftw REQUIRED IMPORTED_TARGET GLOBAL fftw3f)
ranpool_library(site_signal ranpool::phy)
target_link_libraries(ranpool_site_signal PRIVATE PkgConfig::fftw)
