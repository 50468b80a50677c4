ranpool_benchmark(ops ranpool::ops)
