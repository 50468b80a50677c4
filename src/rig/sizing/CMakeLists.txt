ranpool_library(sizing ranpool::sim Threads::Threads)
# The page has the reports' style, which that folder compiles in.
target_include_directories(ranpool_sizing PRIVATE ${PROJECT_BINARY_DIR}/src/rig/report)
