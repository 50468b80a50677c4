ranpool_test(search TIMEOUT 400 ranpool::search)
