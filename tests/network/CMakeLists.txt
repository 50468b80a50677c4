ranpool_test(network ranpool::network)
