find_package(CLI11 REQUIRED)
ranpool_benchmark(phy_tables ranpool::air ranpool::phy_vectors CLI11::CLI11)
target_compile_definitions(bench_phy_tables PRIVATE RANPOOL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
