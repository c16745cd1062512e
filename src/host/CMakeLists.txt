sidewinder_add_library(host
  DEPENDS sidewinder_attachment sidewinder_kernel_nbd sidewinder_nbd sidewinder_runtime
          sidewinder_service sidewinder_vhost_user grpc_host grpc_node PkgConfig::xxhash)
