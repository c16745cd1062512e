sidewinder_add_library(store_benchmark DEPENDS sidewinder_store sidewinder_disk sidewinder_load CLI11::CLI11)

add_executable(sidewinder-store-benchmark main.cc)
target_link_libraries(sidewinder-store-benchmark PRIVATE sidewinder_store_benchmark sidewinder_allocator)

add_executable(sidewinder-store-simulated-load simulated_load_main.cc)
target_link_libraries(sidewinder-store-simulated-load
  PRIVATE sidewinder_store sidewinder_simulated sidewinder_load CLI11::CLI11 sidewinder_allocator)
