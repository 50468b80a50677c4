ranpool_test(durable ranpool::api)
