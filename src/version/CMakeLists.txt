# The script runs in every build, and rewrites version.cc only if the commit has changed.
set(version_source ${CMAKE_CURRENT_BINARY_DIR}/version.cc)
add_custom_target(generate_version
  COMMAND ${CMAKE_COMMAND} -DRELEASE=${PROJECT_VERSION} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}
          -DOUTPUT_FILE=${version_source} -P ${CMAKE_CURRENT_SOURCE_DIR}/generate_version.cmake
  BYPRODUCTS ${version_source} VERBATIM)
add_library(sidewinder_version STATIC ${version_source})
set_target_properties(sidewinder_version PROPERTIES UNITY_BUILD OFF)
target_include_directories(sidewinder_version PUBLIC ${PROJECT_SOURCE_DIR}/src)
