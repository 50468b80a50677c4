ranpool_test(server ranpool::config ranpool::stage)
