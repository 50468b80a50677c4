ranpool_benchmark(check ranpool::report)
