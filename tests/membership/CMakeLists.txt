ranpool_test(membership LIVE ranpool::membership ranpool::launch)
add_dependencies(test_membership ranpool)
