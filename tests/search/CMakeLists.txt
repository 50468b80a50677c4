ranpool_test(search ONE_THREAD TIMEOUT 400 ranpool::search ranpool::planted)
