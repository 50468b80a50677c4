ranpool_test(node ranpool::node)
