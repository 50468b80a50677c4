find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
ranpool_test(phy ranpool::air ranpool::phy_vectors nlohmann_json::nlohmann_json OpenSSL::Crypto)
add_dependencies(test_phy ranpool)
