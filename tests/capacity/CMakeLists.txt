ranpool_test(capacity ranpool::capacity)
