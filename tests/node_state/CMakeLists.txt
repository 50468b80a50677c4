ranpool_test(node_state ONE_THREAD ranpool::node_state)
