ranpool_test(site ONE_THREAD ranpool::stage)
