ranpool_test(envelope ranpool::node)
