ranpool_test(invariants ONE_THREAD ranpool::stage ranpool::planted)
