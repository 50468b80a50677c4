ranpool_test(drain ONE_THREAD ranpool::sim ranpool::planted)
