find_package(OpenSSL REQUIRED)
ranpool_library(node ranpool::base ranpool::history OpenSSL::Crypto)
