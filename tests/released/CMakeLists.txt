ranpool_test(released ranpool::launch ranpool::stage)
add_dependencies(test_released ranpool)
