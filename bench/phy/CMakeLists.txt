ranpool_benchmark(phy ranpool::air)
