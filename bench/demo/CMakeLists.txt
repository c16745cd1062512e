add_executable(sidewinder-demo main.cc temporary_cluster.cc)
target_link_libraries(sidewinder-demo PRIVATE sidewinder_cli sidewinder_load)
install(TARGETS sidewinder-demo)
