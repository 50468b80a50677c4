ranpool_test(old_pool ONE_THREAD ranpool::stage)
