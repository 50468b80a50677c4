find_package(yaml-cpp REQUIRED)
ranpool_library(live ranpool::node Threads::Threads yaml-cpp)
