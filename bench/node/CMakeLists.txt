ranpool_benchmark(node ranpool::node)
