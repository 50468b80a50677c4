ranpool_test(sim ranpool::sim)
