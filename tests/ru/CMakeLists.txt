ranpool_test(ru ranpool::stage)
