cmake_minimum_required(VERSION 3.25)
project(in_place_store LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_FLAGS "-O2 -g1 -DNDEBUG")
add_subdirectory(../.. sidewinder EXCLUDE_FROM_ALL)

add_executable(layout-benchmark durable_array.cc in_place_layout.cc main.cc)
target_link_libraries(layout-benchmark PRIVATE sidewinder_store_benchmark sidewinder_allocator)
