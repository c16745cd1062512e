sidewinder_add_library(vhost_driver DEPENDS sidewinder_vhost_user)

add_executable(sidewinder-vhost-driver main.cc)
target_link_libraries(sidewinder-vhost-driver PRIVATE sidewinder_vhost_driver sidewinder_load CLI11::CLI11)
