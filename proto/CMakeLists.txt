# NAME.proto becomes the library proto_NAME (header "proto/NAME.pb.h"). A file that declares a service also
# becomes grpc_NAME ("proto/NAME.grpc.pb.h"), so that decision logic can use the messages without gRPC.
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${schemas})
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM name)
  add_custom_command(
    OUTPUT ${name}.pb.cc ${name}.pb.h
    COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR} --cpp_out=${PROJECT_BINARY_DIR} ${schema}
    DEPENDS ${schema})
  file(STRINGS ${schema} imports REGEX "^import \"proto/")
  list(TRANSFORM imports REPLACE "^import \"proto/([a-z_]+)\\.proto.*" "proto_\\1")
  add_library(proto_${name} STATIC ${name}.pb.cc)
  target_include_directories(proto_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
  target_link_libraries(proto_${name} PUBLIC protobuf::libprotobuf ${imports})

  file(STRINGS ${schema} services REGEX "^service ")
  if(services)
    add_custom_command(
      OUTPUT ${name}.grpc.pb.cc ${name}.grpc.pb.h
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR} --grpc_out=${PROJECT_BINARY_DIR}
              --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} ${schema}
      DEPENDS ${schema})
    add_library(grpc_${name} STATIC ${name}.grpc.pb.cc)
    target_link_libraries(grpc_${name} PUBLIC proto_${name} PkgConfig::grpc)
  endif()
endforeach()
