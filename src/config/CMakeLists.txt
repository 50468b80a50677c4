find_package(yaml-cpp REQUIRED)
ranpool_library(config ranpool::protocol ranpool::phy yaml-cpp)
