sidewinder_add_library(controller
  DEPENDS sidewinder_policy sidewinder_dashboard sidewinder_service
          grpc_admin grpc_etcd grpc_host grpc_node grpc_server grpc_snapshot_admin
  TEST_DEPENDS nlohmann_json::nlohmann_json)
