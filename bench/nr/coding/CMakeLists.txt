ranpool_benchmark(nr_coding ranpool::nr_coding ranpool::air)
