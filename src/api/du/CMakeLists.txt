ranpool_library(du_client ranpool::api)
