ranpool_test(operate LIVE ranpool::api ranpool::launch)
add_dependencies(test_operate ranpool)
