ranpool_test(wire ranpool::wire)
