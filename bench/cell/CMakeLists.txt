ranpool_benchmark(cell ranpool::cell ranpool::application)
