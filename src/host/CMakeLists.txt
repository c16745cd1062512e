sidewinder_add_library(host
  DEPENDS sidewinder_attachment sidewinder_nbd sidewinder_runtime sidewinder_service
          grpc_host grpc_node PkgConfig::xxhash)
