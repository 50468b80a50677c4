ranpool_test(upper ranpool::stage)
