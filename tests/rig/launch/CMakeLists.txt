find_package(nlohmann_json REQUIRED)
ranpool_test(launch LIVE ranpool::launch nlohmann_json::nlohmann_json)
add_dependencies(test_launch ranpool)
