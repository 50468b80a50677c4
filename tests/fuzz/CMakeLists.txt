ranpool_fuzzer(envelope ranpool::node)
