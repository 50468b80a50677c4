ranpool_test(compression ranpool::compression)
