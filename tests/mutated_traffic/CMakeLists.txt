ranpool_test(mutated_traffic ranpool::stage)
