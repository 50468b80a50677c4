ranpool_library(node_state ranpool::history ranpool::live ranpool::protocol)
