ranpool_test(operate LIVE ranpool::launch)
add_dependencies(test_operate ranpool)
