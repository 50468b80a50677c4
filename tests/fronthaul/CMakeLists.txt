ranpool_test(fronthaul ranpool::stage)
