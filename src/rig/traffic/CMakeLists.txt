ranpool_library(traffic ranpool::scenario ranpool::node_state ranpool::air)
