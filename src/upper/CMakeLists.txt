ranpool_library(upper ranpool::protocol ranpool::phy)
