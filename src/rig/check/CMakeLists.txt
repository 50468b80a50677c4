find_package(nlohmann_json REQUIRED)
ranpool_library(check ranpool::daemon ranpool::scenario ranpool::history ranpool::network ranpool::node ranpool::phy ranpool::protocol ranpool::traffic fmt::fmt
                nlohmann_json::nlohmann_json Threads::Threads)
