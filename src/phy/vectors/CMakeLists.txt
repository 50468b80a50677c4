find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
ranpool_library(phy_vectors ranpool::phy)
target_link_libraries(ranpool_phy_vectors PRIVATE nlohmann_json::nlohmann_json OpenSSL::Crypto)
