find_package(nlohmann_json REQUIRED)
ranpool_library(daemon ranpool::config ranpool::dpdk ranpool::live ranpool::membership ranpool::node_state ranpool::ops ranpool::phy
                ranpool::server nlohmann_json::nlohmann_json)
