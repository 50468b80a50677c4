ranpool_test(search ranpool::search)
