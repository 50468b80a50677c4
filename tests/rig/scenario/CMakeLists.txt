ranpool_test(scenario ranpool::scenario)
