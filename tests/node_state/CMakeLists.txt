ranpool_test(node_state ONE_THREAD ranpool::daemon ranpool::node_state)
