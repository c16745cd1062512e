sidewinder_add_library(dashboard DEPENDS sidewinder_service proto_snapshot_admin)

# The page is compiled into the executable.
foreach(extension html css js)
  file(READ page.${extension} page_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.${extension})
endforeach()
configure_file(page_files.h.in page_files.h @ONLY)
target_include_directories(sidewinder_dashboard PRIVATE ${PROJECT_BINARY_DIR}/src)
