find_package(PkgConfig REQUIRED)
pkg_check_modules(fftw REQUIRED IMPORTED_TARGET GLOBAL fftw3f)
ranpool_library(ru_signal ranpool::phy)
target_link_libraries(ranpool_ru_signal PRIVATE PkgConfig::fftw)
