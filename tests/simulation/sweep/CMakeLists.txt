add_executable(sidewinder-measure-detector measure_detector.cc)
target_link_libraries(sidewinder-measure-detector PRIVATE sidewinder_world sidewinder_allocator CLI11::CLI11)
