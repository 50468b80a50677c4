ranpool_test(switch LIVE ranpool::switch ranpool::scenario)
