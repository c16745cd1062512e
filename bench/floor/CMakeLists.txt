add_executable(sidewinder-floor main.cc floor_host.cc floor_server.cc floor_socket.cc)
target_link_libraries(sidewinder-floor PRIVATE sidewinder_disk sidewinder_runtime sidewinder_allocator CLI11::CLI11)
