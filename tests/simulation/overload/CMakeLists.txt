sidewinder_add_library(overload DEPENDS sidewinder_world TEST_SHARDS 4)
add_executable(sidewinder-simulate-overload main.cc)
target_link_libraries(sidewinder-simulate-overload PRIVATE sidewinder_overload sidewinder_allocator CLI11::CLI11)
