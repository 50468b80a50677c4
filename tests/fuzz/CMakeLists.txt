ranpool_fuzzer(envelope ranpool::node)
ranpool_fuzzer(server ranpool::stage)
ranpool_fuzzer(site ranpool::stage)
ranpool_fuzzer(upper ranpool::stage)
