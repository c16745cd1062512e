sidewinder_add_library(seeded DEPENDS sidewinder_world)

add_executable(sidewinder-simulate main.cc)
target_link_libraries(sidewinder-simulate PRIVATE sidewinder_seeded sidewinder_allocator CLI11::CLI11)
