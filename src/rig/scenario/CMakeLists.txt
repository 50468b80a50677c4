find_package(yaml-cpp REQUIRED)
ranpool_library(scenario ranpool::protocol yaml-cpp)
