ranpool_test(gather ranpool::gather ranpool::report ranpool::sim ranpool::planted)
