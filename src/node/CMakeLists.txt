find_package(OpenSSL REQUIRED)
ranpool_library(node ranpool::base ranpool::history OpenSSL::Crypto)

# Optional, since it exists for x86 only.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_compile_definitions(ranpool_node PRIVATE RANPOOL_IPSEC_MB)
  target_link_libraries(ranpool_node PRIVATE ${IPSEC_MB_LIBRARY})
endif()
