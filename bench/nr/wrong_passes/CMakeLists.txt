ranpool_benchmark(wrong_passes ranpool::nr_coding)
