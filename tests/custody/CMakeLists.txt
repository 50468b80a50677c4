ranpool_test(custody ONE_THREAD ranpool::sim ranpool::stage)
