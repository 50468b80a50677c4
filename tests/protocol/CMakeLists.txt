ranpool_test(protocol ranpool::stage)
