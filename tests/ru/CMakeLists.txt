ranpool_test(ru ONE_THREAD ranpool::stage)
