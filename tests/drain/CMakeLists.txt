ranpool_test(drain ranpool::sim)
