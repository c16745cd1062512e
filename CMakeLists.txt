cmake_minimum_required(VERSION 3.25)
project(sidewinder VERSION 3.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
# Sanitizers find memory errors and data races. They are off because they slow the programs down severalfold.
# The presets asan, tsan and fuzz turn them on for the tests; see journal/test-duration.md.
set(SIDEWINDER_SANITIZERS "" CACHE STRING "Argument of -fsanitize=, or empty")
# A cold build takes less than half the CPU time; see journal/test-duration.md.
option(CMAKE_UNITY_BUILD "Compile each target as one translation unit" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
# Relative paths in __FILE__ let checkouts share a compiler cache.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
# GCC treats the source files of a unity build as headers.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
add_link_options(-fuse-ld=mold -Wl,--as-needed)
if(SIDEWINDER_SANITIZERS)
  add_compile_options(-fsanitize=${SIDEWINDER_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${SIDEWINDER_SANITIZERS})
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/profile.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)
file(GLOB component_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt src/frontend/*/CMakeLists.txt tests/*/CMakeLists.txt
     bench/*/CMakeLists.txt packaging/CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

# Optimizing these directories takes longer than running their tests.
if(SIDEWINDER_SANITIZERS)
  foreach(directory proto src/attachment src/cli src/controller src/dashboard src/host src/server src/service)
    get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
    list(FILTER targets EXCLUDE REGEX "^proto_")  # The simulator spends time in the message classes.
    set_property(TARGET ${targets} APPEND PROPERTY COMPILE_OPTIONS -O0)
  endforeach()
endif()
