ranpool_test(sim ranpool::sim ranpool::planted)
