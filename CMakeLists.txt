cmake_minimum_required(VERSION 3.25)
project(sidewinder VERSION 1.0.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(SIDEWINDER_SANITIZERS "" CACHE STRING "Argument of -fsanitize=, or empty")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_link_options(-fuse-ld=mold -Wl,--as-needed)
if(SIDEWINDER_SANITIZERS)
  add_compile_options(-fsanitize=${SIDEWINDER_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${SIDEWINDER_SANITIZERS})
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)
file(GLOB component_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt src/frontend/*/CMakeLists.txt tests/*/CMakeLists.txt
     bench/*/CMakeLists.txt packaging/CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
