sidewinder_add_library(controller
  DEPENDS sidewinder_control sidewinder_dashboard sidewinder_service
          grpc_admin grpc_etcd grpc_host grpc_node grpc_server)
