ranpool_test(application ONE_THREAD ranpool::application ranpool::sim)
