ranpool_test(verdicts ONE_THREAD ranpool::sim)
