ranpool_test(spool ONE_THREAD ranpool::daemon ranpool::spool ranpool::sim ranpool::search ranpool::stage)
