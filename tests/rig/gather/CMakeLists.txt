ranpool_test(gather ranpool::gather ranpool::report)
