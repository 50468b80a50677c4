find_package(nlohmann_json REQUIRED)
ranpool_test(api LIVE ranpool::api ranpool::du_client ranpool::launch nlohmann_json::nlohmann_json)
add_dependencies(test_api ranpool)
