ranpool_test(base ranpool::base)
