ranpool_test(incarnations ONE_THREAD ranpool::stage)
