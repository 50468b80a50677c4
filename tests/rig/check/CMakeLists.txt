ranpool_test(check ranpool::report)
