ranpool_test(mutated_traffic ONE_THREAD ranpool::stage ranpool::planted)
