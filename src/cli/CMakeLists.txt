sidewinder_add_library(cli DEPENDS sidewinder_policy sidewinder_service grpc_admin grpc_snapshot_admin CLI11::CLI11)

add_executable(sidewinder main.cc)
target_link_libraries(sidewinder PRIVATE
  sidewinder_allocator sidewinder_cli sidewinder_controller sidewinder_host sidewinder_server)
install(TARGETS sidewinder)

if(NOT SIDEWINDER_SANITIZERS)
  set(completion_file ${CMAKE_CURRENT_BINARY_DIR}/completion.bash)
  add_custom_command(TARGET sidewinder POST_BUILD COMMAND sidewinder completion > ${completion_file})
  install(FILES ${completion_file} DESTINATION share/bash-completion/completions RENAME sidewinder)
endif()
