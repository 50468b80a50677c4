ranpool_benchmark(phy ranpool::air ranpool::phy_vectors)
