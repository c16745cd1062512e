add_executable(sidewinder-transport-bench main.cc)
target_link_libraries(sidewinder-transport-bench
  PRIVATE sidewinder_runtime sidewinder_protocol sidewinder_allocator CLI11::CLI11)
