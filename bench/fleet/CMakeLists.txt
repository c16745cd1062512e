sidewinder_add_library(fake_fleet DEPENDS sidewinder_controller)

add_executable(sidewinder-fake-fleet main.cc)
target_link_libraries(sidewinder-fake-fleet PRIVATE sidewinder_fake_fleet sidewinder_allocator CLI11::CLI11)
