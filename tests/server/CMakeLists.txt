ranpool_test(server ranpool::stage)
