ranpool_benchmark(wrong_passes ranpool::phy_vectors)
